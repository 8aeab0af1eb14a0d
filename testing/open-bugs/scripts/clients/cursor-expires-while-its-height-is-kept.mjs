// Bug 859. Between two pages, the node that gave the first is paused until the client has made another read. It runs again, and
// still has the height, but the cursor has expired. A try that a slow machine spoils is made again.
import { Till, deployTill, found, main, patient, sdk, sleep, told, within } from "./lib.mjs";

main(async () => {
  const {
    file,
    subnets: [nodes],
  } = await found([4]);
  const id = await deployTill("till");
  const open = (onTrouble) =>
    new sdk.Cell(new sdk.Client(file, { trustedTimeMs: Date.now(), onTrouble }), id, Till, {
      isCurrent: true,
    });
  const writer = open();
  for (const key of "abcd") await writer.call("put", { key, value: "" }, patient());

  const expiresEarly = async () => {
    let wasSilent;
    const cell = open(({ kind }) => (wasSilent ||= kind === "silent"));
    const { cursor } = await cell.page("words", { limit: 2 });
    await writer.call("pay", { n: 1n });
    for (const { child } of nodes) {
      wasSilent = false;
      child.kill("SIGSTOP");
      await Promise.race([told(cell.read([cell.value("paid")])), sleep(2000)]);
      child.kill("SIGCONT");
      if (wasSilent) break;
    }
    await sleep(500);
    const word = await told(cell.page("words", { limit: 2, cursor }));
    cell.client.disconnect();

    // A Query for that exact height, of no range. The byte after the tag says whether it was answered.
    const body = Buffer.concat([Buffer.of(0, 0, 2), sdk.encode("u64", cursor.height), Buffer.alloc(4)]);
    const has = async ({ api }) =>
      new Uint8Array(
        await (await fetch(`http://${api}/v1/query`, { method: "POST", body })).arrayBuffer(),
      )[5] === 1;
    return word === "CursorExpired" && (await Promise.all(nodes.map(has))).includes(true);
  };
  let tries = 0;
  const bug = await within(600, () => (tries++, expiresEarly().catch(console.log)));
  return {
    expected: "the page, since a node still serves its height",
    got: `${bug ? "CursorExpired" : "the page"} at try ${tries}`,
    bug,
  };
});
