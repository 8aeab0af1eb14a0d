// Starts the system's Chromium, with no traffic of its own.

import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium, type Browser, type BrowserContext } from "playwright-core";

const LAUNCH_MS_MAX = 120_000;
const OFFLINE = [
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
  "--disable-quic",
];

export function launchChromium(): Promise<Browser> {
  return chromium.launch(options());
}

/** One that keeps its data in the folder `profile`. */
export function launchChromiumOn(profile: string): Promise<BrowserContext> {
  return chromium.launchPersistentContext(profile, options());
}

function options() {
  return {
    executablePath: process.env.CHROMIUM ?? onPath("chromium"),
    chromiumSandbox: process.getuid?.() !== 0,
    args: OFFLINE,
    timeout: LAUNCH_MS_MAX,
  };
}

function onPath(program: string): string {
  const places = (process.env.PATH ?? "").split(delimiter).map((folder) => join(folder, program));
  return places.find((place) => existsSync(place)) ?? program;
}
