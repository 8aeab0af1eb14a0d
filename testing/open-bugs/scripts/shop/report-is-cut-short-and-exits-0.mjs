// Bug 883. There is room for only a part of `gatehouse report > sales.csv`. A limit on the size of files stands in for a full disk.
import { GATEHOUSE, Phone, fs, gatehouse, main, openShop, read, start, until } from "./lib.mjs";

const LIMIT = 1 << 20;

main(async () => {
  await openShop();
  await (await new Phone().giveCard("4111")).place();
  await until("the payment", async () => (await read("orders", "[0,0]"))?.payment === "Paid");
  const whole = Buffer.byteLength(await gatehouse("report"));

  // The report is appended to a file that is nearly at the limit, so that no other file meets it.
  const filled = LIMIT - whole + 20;
  fs.writeFileSync("sales.csv", Buffer.alloc(filled));
  const { code } = await start([
    "sh",
    "-c",
    '"$@" >> sales.csv',
    "sh",
    "prlimit",
    `--fsize=${LIMIT}`,
    ...GATEHOUSE,
    "report",
  ]).done;
  const written = fs.statSync("sales.csv").size - filled;
  return {
    expected: `${whole} bytes, or an error`,
    got: `${written} bytes, and exit ${code}`,
    bug: written < whole && code === 0,
  };
});
