/** Lets so many pieces of work be under way at once. The others wait, oldest first. */
export class Turns {
  readonly #waiting: (() => void)[] = [];

  constructor(private free: number) {}

  /** Resolves with the function that ends the turn. */
  async take(): Promise<() => void> {
    if (--this.free < 0) await new Promise<void>((resolve) => this.#waiting.push(resolve));
    return () => {
      this.free++;
      this.#waiting.shift()?.();
    };
  }
}
