// Bug 1002. A quota changes while `tess usage` runs, and it prints the new quota under a certificate from before the change.
// A proxy holds back its read of the tenants' terms, until the statements have been read and the quota has changed.
import { WebSocket, WebSocketServer } from "ws";
import { found, fs, main, newPort, tess, tessJson, until, within } from "./lib.mjs";

const [READ_REQUEST, QUERY] = [1, 5];
const [TERMS, STATEMENTS] = [Buffer.of(1, 0), Buffer.of(1, 0x20)];

/** Splits a frame of reads into a frame for each, with the start of its first range. Any other frame stays whole. */
function readsIn(frame) {
  const reads = [];
  for (let at = 4; at < frame.length;) {
    const [first, starts, header] = [at, [], { [READ_REQUEST]: 13, [QUERY]: 16 }[frame[at]]];
    if (!header) return [{ frame }];
    const ranges = frame.readUInt32LE(at + header);
    for (at += header + 4; starts.length < ranges;) {
      const [length, hasLimit] = [frame.readUInt16LE(at), frame[at + 3] >= 128];
      starts.push(frame.subarray(at + 4, (at += 4 + length)));
      at += 4 + frame.readUInt32LE(at) + (hasLimit ? 8 : 0);
    }
    reads.push({
      frame: Buffer.concat([Buffer.of(1, 0, 0, 0), frame.subarray(first, at)]),
      start: starts[0],
    });
  }
  return reads;
}

main(async () => {
  const {
    file,
    subnets: [[node]],
  } = await found([1]);
  const port = newPort();
  fs.mkdirSync("reader");
  fs.writeFileSync("reader/network.json", JSON.stringify(file).replace(node.api, `127.0.0.1:${port}`));

  let hasAskedForStatements, change;
  new WebSocketServer({ host: "127.0.0.1", port }).on("connection", (near, { url }) => {
    const far = new WebSocket(`ws://${node.api}${url}`).on("message", (frame) => near.send(frame));
    const opened = new Promise((done) => far.on("open", done));
    for (const socket of [near, far])
      socket.on("error", () => {}).on("close", () => (near.terminate(), far.terminate()));
    near.on("message", (whole) =>
      readsIn(whole).forEach(async ({ frame, start }) => {
        await (start?.equals(TERMS) && change);
        await opened;
        far.send(frame);
        hasAskedForStatements ||= start?.equals(STATEMENTS);
      }),
    );
  });

  let [mib, got] = [20];
  const bug = await within(300, async () => {
    hasAskedForStatements = false;
    change = until("a read of the statements", () => hasAskedForStatements).then(() =>
      tessJson("admit", 1, `--storage-mib=${++mib}`),
    );
    const lines = (await tess("usage", "--json", "--dir=reader")).trim().split("\n");
    const { height, quotas } = lines.map((line) => JSON.parse(line)).find(({ tenant }) => tenant === 1);
    const [changedAt, shown] = [(await change).height, quotas.storage_bytes.limit / 2 ** 20];
    got = `${shown} MiB at height ${height}; it became ${mib} at height ${changedAt}`;
    return shown === mib && height < changedAt;
  });
  return { expected: "the quota of the certificate's height", got, bug };
});
