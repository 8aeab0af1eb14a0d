// Bug 857. A client behind three gateways has 300 calls that wait for subnet 1, which is down. It then reads and calls
// another cell, on the healthy subnet 0.
import { Till, deployTill, found, kill, main, sdk, sleep, told, until, within } from "./lib.mjs";

main(async () => {
  const { file, subnets } = await found([4, 1], 3);
  const [near, far, other] = [
    await deployTill("near"),
    await deployTill("far", 1),
    await deployTill("other"),
  ];
  let overloaded = 0;
  const client = new sdk.Client(file, {
    trustedTimeMs: Date.now(),
    onTrouble: ({ detail }) => (overloaded += detail === "Overloaded"),
  });
  const [sender, healthy] = [near, other].map((id) => new sdk.Cell(client, id, Till, { isCurrent: true }));
  await until("a call across", async () => (await told(sender.call("pay_at", { other: far }))) === "replied");

  await kill(subnets[1]);
  for (let i = 0; i < 300; i++)
    told(sender.call("pay_at", { other: far }, { signal: AbortSignal.timeout(600_000) }));
  await sleep(9000);
  // A slow machine needs longer to get all the calls accepted, so this goes on asking.
  const bug = await within(120, () => {
    const both = Promise.all([healthy.read([]), healthy.call("pay", { n: 1n })].map(told));
    return Promise.race([both.then(() => false), sleep(5000, true)]);
  });
  return {
    expected: "a read and a call of the healthy cell take under 5 s",
    got: `${bug ? "over" : "under"} 5 s; Overloaded was said ${overloaded} times`,
    bug,
  };
});
