// What the console knows of one gateway: whether it hands out a subnet's certificates.

import { urlOf } from "@tessellate/client";

const SILENT_AFTER_MS = 3000;

export class Gateway {
  health: "serving" | "behind" | "down" | "unknown" = "unknown";

  constructor(readonly address: string) {}

  /** Asks it for ever. One that answers, but cannot reach the subnet, is behind. */
  async follow(subnet: () => number, pauseMs: number): Promise<void> {
    for (; ; await new Promise((wake) => setTimeout(wake, pauseMs))) {
      const url = `${urlOf({ api: this.address })}/v1/certificate?subnet=${subnet()}`;
      const response = await fetch(url, { signal: AbortSignal.timeout(SILENT_AFTER_MS) }).catch(() => null);
      this.health = !response ? "down" : response.status === 200 ? "serving" : "behind";
    }
  }
}
