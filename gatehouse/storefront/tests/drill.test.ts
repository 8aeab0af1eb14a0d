// The short form of `cargo xtask drill browsers`. It is here and not with the other drills because it needs the built pages.

import { test } from "node:test";
import { shortDrill } from "./short-drill.ts";

test("every client's event is answered, beside lying nodes and gateways", (t) => shortDrill(t, "browsers"));
