// The gate's page. It reads codes from the camera, from a scanner that types, or from the keyboard.

import { html, nothing, type TemplateResult } from "lit-html";
import { frameLoop, QRCanvas, rearCamera } from "qr/dom.js";
import type { Code } from "../shared/codes.ts";
import type { Section, Terms } from "../shared/event.ts";
import type { Session } from "../shared/session.ts";
import { Watch } from "../shared/watch.ts";
import { deviceName, redraw, showFailure, startPage } from "./device.ts";
import { restoreNotice, watchForRestores } from "./restore-notice.ts";
import { Turnstile, type Scan } from "./turnstile.ts";

const EVERY_MS = 2_000;
const PASS_CHECK_MS = 60_000;
const MARKS = { ready: "", checking: "…", admit: "✓", refuse: "✕", unknown: "?" };

const camera: { isOn: boolean; trouble?: string } = { isOn: false };

// A scanner types wherever the focus is, and a code that missed the field would leave the last verdict standing.
addEventListener("keydown", ({ key, ctrlKey, metaKey }) => {
  if (/^\S$/.test(key) && !ctrlKey && !metaKey) document.querySelector("input")?.focus();
});

startPage("gate", ({ session }) => {
  const { cell, key } = session;
  const keepPass = (): void => {
    if (watch.seen?.values[2]) session.needPass().catch(() => {});
  };
  const watch = new Watch<[Terms | undefined, [number, Section][], string | undefined, bigint | undefined]>(
    () => (keepPass(), redraw()),
    showFailure,
  );
  setInterval(keepPass, PASS_CHECK_MS);
  watch.follow(key, EVERY_MS, (options) =>
    cell.watch(
      [cell.value("terms"), cell.map("sections"), cell.entry("gates", key), cell.value("cancelled")],
      options,
    ),
  );
  let turnstile: Turnstile | undefined;
  watchForRestores(
    session,
    () => ({ isCutOff: watch.seen?.isStale ?? true, ...watch.heard, hasStake: true }),
    () => turnstile?.ended.map((it) => inWords(it, watch.seen!.values[0]!)) ?? [],
  );
  return () => {
    const [terms, , name] = watch.seen?.values ?? [];
    if (!terms) return html`<p class="opening">Connecting…</p>`;
    // A verdict names its section, so scans are taken up only once the event is known.
    turnstile ??= new Turnstile(
      session,
      () => ({
        terms: watch.seen!.values[0]!,
        sections: new Map(watch.seen!.values[1]),
        isCancelled: !!watch.seen!.values[3],
      }),
      redraw,
    );
    return html`<header>
        <h1>${name ?? "New gate"}</h1>
        <p>${terms.title}${name ? ` · ${turnstile.admitted} admitted on this page` : ""}</p>
      </header>
      <main>
        ${restoreNotice("A ticket that was used in that time can be admitted again. Tell the organiser.")}
        ${watch.seen?.isStale ? html`<p class="notice" role="alert">No connection. Tickets cannot be checked until it is back.</p>` : nothing}
        ${name ? scanner(turnstile, terms) : setUp(session)}
      </main>`;
  };
});

function setUp(session: Session): TemplateResult {
  return html`<section>
    <h2>This device is not a gate yet</h2>
    <p>Send its name to the organiser. This page goes on by itself once it has been added.</p>
    ${deviceName(session)}
  </section>`;
}

function scanner(turnstile: Turnstile, terms: Terms): TemplateResult {
  const { state, headline, detail } = turnstile.signal;
  const submit = (event: SubmitEvent): void => {
    event.preventDefault();
    const form = event.target as HTMLFormElement;
    turnstile.check(String(new FormData(form).get("code")));
    form.reset();
  };
  return html`<div id="signal" role="alert" data-state=${state}>
      <strong><span aria-hidden="true">${MARKS[state]}</span> ${headline}</strong>
      <p>${detail}</p>
    </div>
    <video playsinline muted ?hidden=${!camera.isOn}></video>
    ${camera.isOn ? nothing : html`<button class="primary" @click=${() => startCamera(turnstile)}>Start the camera</button>`}
    ${camera.trouble ? html`<p class="notice refused">The camera did not start: ${camera.trouble}</p>` : nothing}
    <form class="row" @submit=${submit}>
      <input
        name="code"
        aria-label="Ticket code"
        placeholder="Or type or scan a code here"
        autocomplete="off"
        autocapitalize="characters"
        spellcheck="false"
        autofocus
        required
      />
      <button>Check</button>
    </form>
    <ul id="earlier" aria-label="Earlier scans">
      ${turnstile.earlier.map((it) => earlierScan(it, terms))}
    </ul>`;
}

/** As the ticket's face has it. */
function ticketName({ buyer, number, ticket }: Code, { id }: Terms): string {
  return `${id}/${buyer}/${number}/${ticket}`;
}

function inWords({ code, signal }: Scan, terms: Terms): string {
  return `${code ? `${ticketName(code, terms)}: ` : ""}${signal.headline}. ${signal.detail}`;
}

function earlierScan({ code, isOwn, signal }: Scan, terms: Terms): TemplateResult {
  return html`<li class="notice ${signal.state === "refuse" ? "refused" : ""}">
    <span
      >Earlier${code ? `, ${ticketName(code, terms)}` : ""}:
      <b>${MARKS[signal.state]} ${signal.headline}.</b>
      ${signal.detail}${isOwn ? "" : " (scanned in another tab)"}</span
    >
  </li>`;
}

async function startCamera(turnstile: Turnstile): Promise<void> {
  try {
    const [video, canvas] = [document.querySelector("video")!, new QRCanvas()];
    const source = await rearCamera(video);
    Object.assign(camera, { isOn: true, trouble: undefined });
    navigator.wakeLock?.request().catch(() => {});
    const cancel = frameLoop(async () => {
      // A phone ends the stream when it is locked.
      if (!video.isConnected || !(video.srcObject as MediaStream).active)
        return (cancel(), source.stop(), void (camera.isOn = false));
      const text = await source.readFrame(canvas, true);
      turnstile.sawInCamera(typeof text === "string" ? text : undefined);
    });
  } catch (error) {
    camera.trouble = (error as Error).message;
  }
  redraw();
}
