// Bug 882. A second `gatehouse serve`, with a rehearsal's provider in its file, is refused. Later the bridge of the first is
// killed, and restarts. It then posts charges to the rehearsal's provider.
import { createServer } from "node:http";
import {
  EXAMPLE,
  Phone,
  changed,
  fs,
  main,
  need,
  newAddress,
  newPort,
  openShop,
  provider,
  tryGatehouse,
  until,
} from "./lib.mjs";

main(async () => {
  const [server, port] = [await openShop(), newPort()];
  let strays = 0;
  createServer((_, response) => (strays++, response.end())).listen(port, "127.0.0.1");
  fs.writeFileSync("rehearsal.toml", changed(EXAMPLE, { provider: `"http://localhost:${port}"` }));
  need(
    (await tryGatehouse(["--event=rehearsal.toml", "serve", `--listen=${newAddress()}`])).code,
    "a refusal",
  );
  strays = 0;

  const bridges = () => server.said.match(/(?<=The bridge is process )\d+/g);
  process.kill(Number(bridges()[0]), "SIGKILL");
  await until("the bridge's restart", () => bridges().length > 1);
  await (await new Phone().giveCard("4111")).place();
  await until("the charge", () => strays || provider.posts.length);
  return {
    expected: "the charge goes to the running server's provider",
    got: `${provider.posts.length} posts to it, and ${strays} to the other`,
    bug: strays > 0,
  };
});
