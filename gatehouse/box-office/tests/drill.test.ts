// The short form of `cargo xtask drill festival`. It is here and not with the other drills because it needs the built pages.

import { test } from "node:test";
import { shortDrill } from "../../storefront/tests/short-drill.ts";

test("an event runs from its file to its last refund, while nodes and the bridge are killed", (t) =>
  shortDrill(t, "festival"));
