import { test } from "node:test";
import { shortDrill } from "../../../gatehouse/storefront/tests/short-drill.ts";

test("browsers race to open and close lots under a small quota, while nodes are killed", (t) =>
  shortDrill(t, "lots", "--scenario=browsers"));
