// Bug 838. A subnet is restored from a backup that lacks a user's last call. That user can never call the cell again.
import {
  Till,
  deployTill,
  found,
  fs,
  kill,
  main,
  need,
  patient,
  sdk,
  tess,
  tessJson,
  told,
  up,
} from "./lib.mjs";

main(async () => {
  const { file, subnets } = await found([1]);
  const [id, [node], secretKey] = [await deployTill("till"), subnets[0], sdk.newSecretKey()];
  const visit = () => new sdk.Cell(new sdk.Client(file, { secretKey, store: sdk.folder("store") }), id, Till);
  let seen;
  const pay = async (options) => {
    const cell = visit();
    cell.client.rereadNonces();
    const word = await told(cell.call("pay", { n: 1n }, options));
    seen = cell.client.seen(0);
    cell.client.disconnect();
    return word;
  };
  need((await pay(patient())) === "replied", "the first call to run");
  await tessJson("backup", "backup", "--from", node.admin);
  need((await pay(patient())) === "replied", "the second call to run");

  await kill([node]);
  fs.rmSync(`${node.home}/data`, { recursive: true });
  await tess("restore", "backup", "--config", `${node.home}/config.toml`);
  await up([node]);
  fs.rmSync(`.tess/client/${file.id}/seen.json`);
  while ((await tessJson("call", "till", "pay", 0)).height < seen + 30);

  const got = [];
  for (const _ of [1, 2, 3]) got.push(await pay({ signal: AbortSignal.timeout(8000) }));
  return { expected: "a reply, at the third visit at the latest", got, bug: got.at(-1) !== "replied" };
});
