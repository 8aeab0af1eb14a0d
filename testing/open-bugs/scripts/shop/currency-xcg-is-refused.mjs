// Bug 898. XCG, the Caribbean guilder, has been in ISO 4217 since 2025.
import { EXAMPLE, changed, fs, main, need, tryGatehouse } from "./lib.mjs";

main(async () => {
  fs.writeFileSync("event.toml", changed(EXAMPLE, { currency: '"XCG"' }));
  const { code, said } = await tryGatehouse(["check"]);
  need(code === 0 || said.includes("currency"), `no other error: ${said}`);
  return { expected: "the file is taken", got: `exit ${code}: ${said.split("\n")[0]}`, bug: code !== 0 };
});
