// Passkeys, which move an account to another device, and what to do without one.

import { addingPasskey, approve, createPasskey, newSecretKey, publicKeyOf, toHex } from "@tessellate/client";
import type { Action, Passkey, Tenancy } from "@tessellate/client";
import { html, type TemplateResult } from "lit-html";
import type { Terms } from "../shared/event.ts";
import { ask, type Session } from "../shared/session.ts";
import { cardForm } from "./card-form.ts";
import { deviceName } from "./device.ts";
import type { AccountState, Visit } from "./visit.ts";

const LAST_PASSKEY_ITEM = "gatehouse.last-passkey";

export function signInPanel(visit: Visit): TemplateResult {
  const { session, keys } = visit.device;
  const signIn = (): Promise<void> =>
    visit.do("Signing in…", async () => {
      const secretKey = newSecretKey();
      const { approval, account } = await approveIn(session, { SignIn: publicKeyOf(secretKey) });
      const [cell, buyer] = new TextDecoder().decode(account).split("/");
      if (cell !== session.welcome.cell) throw new Error("That passkey is for another event.");
      await keys.keep(secretKey, Number(buyer));
      await ask(session.site, "sign-in", { buyer: Number(buyer), session: publicKeyOf(secretKey), approval });
      await keys.switchTo(secretKey);
    });
  return html`<section id="account">
    <h2>Joined on another device?</h2>
    <p>Signing in here signs that device out, and gives your tickets new codes.</p>
    <button ?disabled=${visit.isBusy} @click=${signIn}>Sign in with a passkey</button>
    <details>
      <summary>I have no passkey</summary>
      <p>
        Write to the organiser from the address that you gave, and ask to move your account to this device.
        Then tap this page, or reload it.
      </p>
      ${deviceName(session)}
    </details>
  </section>`;
}

export function accountPanel(visit: Visit, terms: Terms, account: AccountState): TemplateResult {
  const [{ session }, { number, passkeys }] = [visit.device, account];
  const add = (): Promise<void> =>
    visit.do("Adding a passkey…", () => addingPasskey(() => addPasskey(visit, terms, number, passkeys)));
  const remove = ({ id }: Passkey): Promise<void> =>
    visit.do("Removing the passkey…", async () => {
      await visit.buyer.call("remove_passkey", {
        id,
        approval: (await approveIn(session, { Remove: id }, passkeys)).approval,
      });
      return "Removed the passkey.";
    });
  return html`<section id="account">
    <h2>Your account <small>${terms.id}/${number}</small></h2>
    <p>
      ${passkeys.length ? "A passkey opens it on another device." : "It is in this browser only, and browsers forget. Add a passkey, so that you cannot lose it."}
    </p>
    <ul>
      ${passkeys.map((it) => html`<li class="row">Passkey ${toHex(it.id).slice(0, 6)} <button ?disabled=${visit.isBusy} @click=${() => remove(it)}>Remove</button></li>`)}
    </ul>
    <button ?disabled=${visit.isBusy} @click=${add}>Add a passkey</button>
    <p class="hint card" ?hidden=${visit.isOver}>${visit.cardCheck.describe(account, terms)}</p>
    <details ?hidden=${visit.isOver}>
      <summary>Use another card</summary>
      ${cardForm(visit, "Verify the new card")}
    </details>
  </section>`;
}

async function addPasskey({ buyer }: Visit, terms: Terms, number: number, shown: Passkey[]): Promise<string> {
  const { session } = buyer;
  const [account, label] = [
    new TextEncoder().encode(`${session.welcome.cell}/${number}`),
    `${terms.title} (${terms.id}/${number})`,
  ];
  // The last passkey that this browser made may be in the cell before this tab shows it. A read is never that old.
  const last = localStorage.getItem(LAST_PASSKEY_ITEM);
  const existing =
    !last || shown.some(({ id }) => toHex(id) === last)
      ? shown
      : ((await session.cell.read([session.cell.entry("passkeys", number)])).values[0]?.keys ?? []);
  const passkey = await createPasskey(tenancyOf(session), { account, label, existing });
  localStorage.setItem(LAST_PASSKEY_ITEM, toHex(passkey.id));
  const approval = existing.length ? (await approveIn(session, { Add: passkey }, existing)).approval : null;
  await buyer.call("add_passkey", { passkey, approval });
  return "Added a passkey.";
}

function tenancyOf({ welcome, cell }: Session): Tenancy {
  return { network: { id: welcome.origin_network }, tenant: cell.id.tenant };
}

async function approveIn(session: Session, action: Action, allowed?: Passkey[]): ReturnType<typeof approve> {
  const trustedTimeMs = await session.cell.client.checkedTimeMs(session.cell.id.subnet);
  return approve(tenancyOf(session), action, { trustedTimeMs, allowed });
}
