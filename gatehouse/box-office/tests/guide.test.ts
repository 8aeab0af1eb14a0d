import { test } from "node:test";
import { followGuide } from "../../../sdk/typescript/tests/guide.ts";

test("the organiser's guide works word for word", async (t) =>
  void (await followGuide(t, "gatehouse/box-office/README.md")));
