// The short form of `cargo xtask drill crowd`. It is here and not with the other drills because it needs the built pages.

import { test } from "node:test";
import { shortDrill } from "../../storefront/tests/short-drill.ts";

test("a crowd waits for the draw and buys, while a gateway and servers are killed", (t) =>
  shortDrill(t, "crowd"));
