// What is left of bug 852. Reads go on while a client's store is full, so after a restart it would accept an older state.
import { PATIENCE_S, Till, deployTill, found, main, patient, sdk, tessJson, within } from "./lib.mjs";

main(async () => {
  const [{ file }, id, items] = [await found([1]), await deployTill("till"), new Map()];
  let isFull = false;
  const store = {
    getItem: (key) => items.get(key) ?? null,
    setItem(key, value) {
      if (isFull) throw new Error("the store is full");
      items.set(key, value);
    },
  };
  const options = { store, secretKey: sdk.newSecretKey() };
  const cell = new sdk.Cell(new sdk.Client(file, options), id, Till);
  const read = async () => (await cell.read([cell.value("paid")], patient())).stamp.height;
  await read();

  isFull = true;
  const { height } = await tessJson("call", "till", "pay", 1);
  const shown = await within(PATIENCE_S, () =>
    read().then(
      (at) => at >= height && at,
      () => false,
    ),
  );
  const kept = new sdk.Client(file, options).seen(0);
  return { expected: `a seen height of at least ${shown}, or no read`, got: kept, bug: kept < shown };
});
