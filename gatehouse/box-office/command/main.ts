// The organiser's command. `gatehouse/box-office/README.md` is its guide.

import { fstatSync, writeFileSync } from "node:fs";
import { Command, Option } from "commander";
import { explain, type Refusal } from "../shared/event.ts";
import { deploy, summary, type DeployOptions } from "./deploy.ts";
import { readEvent, type ReadEvent } from "./event-file.ts";
import { forget } from "./forget.ts";
import { MockProvider } from "./mock-provider.ts";
import { Provider, providerAuthorization } from "./provider.ts";
import { report } from "./report.ts";
import { listen, serve, type ServeOptions } from "./serve.ts";
import { settle } from "./settle.ts";
import { Tess, type TessOptions } from "./tess.ts";

const program = new Command("gatehouse")
  .description("Sells an event's tickets on a network of Tessellate Commons")
  .configureHelp({ showGlobalOptions: true })
  .addOption(new Option("--event <FILE>", "the event's file").default("event.toml"))
  .addOption(
    new Option("--dir <DIR>", "the folder with network.json and your keys").env("TESS_DIR").default(".tess"),
  )
  .addOption(new Option("--tenant <ID>", "your tenant").env("TESS_TENANT").default("1"))
  .addOption(
    new Option("--key <FILE>", "the key of the tenant's owner (default: DIR/user.key)").env("TESS_KEY"),
  )
  .addOption(new Option("--tess <PROGRAM>", "the `tess` command").default("tess"));

let tess: Tess;
let event: ReadEvent;
program.hook("preAction", () => {
  const options = program.opts<TessOptions & { event: string }>();
  [tess, event] = [new Tess(options), readEvent(options.event)];
});

program
  .command("check")
  .description("show what the file means, without the network")
  .action(() => console.log(summary(event)));

program
  .command("deploy")
  .description("create the event, or give it the file's new terms")
  .option("--subnet <N>", "where a new event is to live (default: 0)")
  .option(
    "--replace-keys",
    "give the event new keys, if the folder that had them is lost. Buyers' details whose keys are missing count as erased",
  )
  .action(async (options: DeployOptions) =>
    console.log(`${await deploy(tess, event, options)}\n${summary(event)}`),
  );

program
  .command("serve")
  .description("serve the pages of buyers and gates, and carry payments to the provider")
  .option("--listen <ADDRESS>", "for plain HTTP (default: 127.0.0.1, and the site's port or 7480)")
  .option("--same-provider", "`sale.provider` is a new address of the provider that knows the open payments")
  .option(
    "--no-payments",
    "run beside the one server that carries payments, to share its load and outlast it",
  )
  .action((options: ServeOptions) => serve(tess, event, options));

program
  .command("report")
  .description(
    "print the sales as CSV, and compare them with the provider's ledger. Exits with 3 if they differ, or else 4 if a payment is overdue or a refund was rejected",
  )
  .action(async () => {
    const { csv, summary, agrees, isFinished } = await report(
      tess,
      event.terms.id,
      new Provider(event.provider),
    );
    // Node's stream takes a short write to a file for a whole one.
    if (fstatSync(process.stdout.fd).isFile()) writeFileSync(process.stdout.fd, csv);
    else process.stdout.write(csv);
    console.error(summary);
    process.exitCode = !agrees ? 3 : isFinished ? 0 : 4;
  });

program
  .command("add-gate <DEVICE> <NAME>")
  .description("let a device admit tickets. Its gate page shows DEVICE")
  .action((device: string, name: string) =>
    setGate(`That device is now the gate ${name}.`, deviceKey(device), name),
  );

program
  .command("remove-gate <NAME>")
  .description("stop the devices of that name from admitting tickets")
  .action(async (name: string) => {
    const gates = await tess.read<[string, string][]>(event.terms.id, "gates");
    const named = gates.filter(([, it]) => it === name);
    if (!named.length)
      throw new Error(`no gate has that name. The gates are ${JSON.stringify(gates.map(([, it]) => it))}`);
    for (const [key] of named) await setGate(`Device ${key} is a gate no longer.`, key, null);
  });

program
  .command("refund <TICKET>")
  .description("refund one ticket, named as on its face and in the report")
  .action((ticket: string) =>
    call(
      "The refund has begun. `gatehouse serve` carries it to the provider.",
      "refund",
      ...numbersIn(ticket, "17/0/1"),
    ),
  );

program
  .command("settle <NAME...>")
  .description(
    "give the verdict on the orders' charges or the tickets' refunds that the report lists as in doubt",
  )
  .addOption(new Option("--paid", "the money has moved").conflicts("unpaid"))
  .option("--unpaid", "it has not, and never will")
  .action(async (names: string[], { paid = false, unpaid = false }: { paid?: boolean; unpaid?: boolean }) => {
    if (!paid && !unpaid) throw new Error("say whether the money has moved, with --paid or --unpaid");
    await settle(tess, event.terms.id, new Provider(event.provider), names, paid);
    console.log(`Settled as ${paid ? "paid" : "unpaid"}: ${names.length}.`);
  });

program
  .command("restore <BUYER> <DEVICE>")
  .description("move an account to a new device, for a buyer who has no passkey")
  .action((buyer: string, device: string) =>
    call(
      "That device now has the account. Its passkeys and its old codes are void.",
      "restore",
      ...numbersIn(buyer, "17"),
      deviceKey(device),
    ),
  );

program
  .command("forget <BUYER...>")
  .description("erase a buyer's name, address and card for good. The tickets still work")
  .requiredOption("--confirm", "it cannot be undone")
  .action(async (buyers: string[]) => {
    const numbers = buyers.map((it) => numbersIn(it, "17")[0]);
    const areErased = await forget(tess, await tess.deployed(event.terms.id), numbers, event.provider);
    for (const [at, buyer] of buyers.entries())
      console.log(
        areErased[at]
          ? `Erased the details of ${buyer}.`
          : `This folder has no key to the details of ${buyer}, but another may have. Run this wherever \`gatehouse serve\` has run.`,
      );
  });

program
  .command("cancel")
  .description("end the sale, close the gates and refund every ticket")
  .requiredOption("--confirm", "it cannot be undone")
  .action(() =>
    call(
      "The event is cancelled. Keep `gatehouse serve` running until `gatehouse report` exits with 0.",
      "cancel",
    ),
  );

program
  .command("mock-provider")
  .description("stand in for the file's provider, if that is on localhost. It moves no money")
  .action(async () => {
    const port = /^http:\/\/localhost:(\d+)$/.exec(event.provider)?.[1];
    if (!port)
      throw new Error(event.mistake(["sale", "provider"], 'must be like "http://localhost:7490" for a mock'));
    console.log(
      `A mock provider is on ${await listen(new MockProvider(providerAuthorization()).app, `127.0.0.1:${port}`)}.`,
    );
  });

async function call(done: string, method: string, ...args: unknown[]): Promise<void> {
  const outcome = await tess.call<Refusal>(event.terms.id, method, ...args);
  if (outcome.verdict === "refused") throw new Error(explain(outcome.value));
  console.log(done);
}

async function setGate(done: string, device: string, name: string | null): Promise<void> {
  const refusal = await tess.setGate(event.terms.id, device, name);
  if (refusal) throw new Error(explain(refusal));
  console.log(done);
}

/** A reference names its event, so that one of another event is never taken for one of this. */
function numbersIn(reference: string, example: string): number[] {
  const [id, ...parts] = reference.trim().split("/");
  if (
    id !== event.terms.id ||
    parts.length !== example.split("/").length ||
    !parts.every((it) => /^\d+$/.test(it))
  )
    throw new Error(`\`${reference}\` should look like ${event.terms.id}/${example}`);
  return parts.map(Number);
}

function deviceKey(typed: string): string {
  const key = typed.replace(/\s/g, "").toLowerCase();
  if (!/^[0-9a-f]{64}$/.test(key))
    throw new Error("a device is named by the 64 characters that its page shows");
  return key;
}

await program.parseAsync().catch((error: Error) => {
  console.error(error.message.replace(/^/gm, "error: "));
  process.exit(1);
});
