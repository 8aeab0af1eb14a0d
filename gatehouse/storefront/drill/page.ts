// The script of the page in which the drill plays one buyer after another.

import { Client } from "@tessellate/client";
import { play, type Plan, type Results } from "./visits.ts";

/** What `main.ts` calls in the page. */
export interface DrillPage {
  load(plan: Plan): void;
  play(startUnixMs: number): Promise<Results>;
}

let plan: Plan;
const drill: DrillPage = {
  load(given) {
    plan = given;
    // As on the storefront, the worker starts when the page loads. A client connects only when it is used.
    new Client(plan.network);
  },
  async play(startUnixMs) {
    let longest_task_ms = 0;
    new PerformanceObserver((tasks) => {
      for (const { duration } of tasks.getEntries()) longest_task_ms = Math.max(longest_task_ms, duration);
    }).observe({ type: "longtask" });
    const results = await play(plan, startUnixMs);
    return { ...results, longest_task_ms };
  },
};
Object.assign(globalThis, { drill });
