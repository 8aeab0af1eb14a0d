// Bug 860. Five small departures from the usual practice of HTTP and JSON, in the bridge.
import http from "node:http";
import { TESS, deployTill, found, fs, main, newAddress, newPort, start, until } from "./lib.mjs";

main(async () => {
  await found([1]);
  await deployTill("till");
  const [hook, listen, posts, faults] = [newPort(), newAddress(), [], []];
  const check = (what, expected, got) => expected === got || faults.push(`${what}: ${got}, not ${expected}`);

  http
    .createServer(({ headers }, response) => {
      posts.push({ at: Date.now(), headers });
      response.writeHead(...(posts.length === 1 ? [429, { "Retry-After": "5" }] : [200])).end();
    })
    .listen(hook, "127.0.0.1");
  const outbox = `cell = "till"\nname = "posts"\nurl = "http://127.0.0.1:${hook}/"\nacknowledge = "posted"`;
  fs.writeFileSync("bridge.toml", `listen = "${listen}"\n[[outbox]]\n${outbox}\n`);
  await start([TESS, "--json", "--dir=.tess", "bridge", "--config=bridge.toml"]).says('"ready"');
  const authorization = `Bearer ${fs.readFileSync(".tess/bridge.token", "utf8").trim()}`;
  const ask = async (path, body, more) => {
    const headers = { authorization, connection: "close", "content-type": "application/json", ...more };
    const answer = await fetch(`http://${listen}${path}`, {
      method: body ? "POST" : "GET",
      body: JSON.stringify(body),
      headers,
    });
    return (await answer.json()).value;
  };

  await ask("/call/till/post", [1]);
  await until("a second post", () => posts.length > 1);
  check("Retry-After is obeyed", true, posts[1].at - posts[0].at > 4500);
  check("a post has a User-Agent header", true, "user-agent" in posts[0].headers);

  await ask("/call/till/put", ["ann", "Ann's"]);
  await ask("/call/till/put", ['"ann"', "another's"]);
  check("an entry whose key has quotes", "another's", await ask("/read/till/words/%22ann%22"));

  await ask("/call/till/pay", [4], { "Idempotency-Key": "basket" });
  const paid = await ask("/call/till/pay", [4], { "Idempotency-Key": '"basket"' });
  check("paid after a repeat whose Idempotency-Key is in quotes", 4, Number(paid));
  const odd = await ask("/call/till/pay", ["9007199254740993"]);
  check("a large odd u64 is odd after JSON.parse", true, /[13579]$/.test(odd));

  return { expected: "none of the five", got: faults.join("\n          "), bug: faults.length > 0 };
});
