// Rule `reads.never-overtaken`. A user's new requests wait while a long read that they would overtake is tried again.

/** The longest that one read keeps its user's other requests waiting. A watch counts as stale after 5 s. */
export const PRIORITY_MS_MAX = 4000;

/** The long reads of one user that have priority. */
export class ReadPriority {
  readonly #claims = new Set<{ subnet: number; ended: Promise<void> }>();

  /** Returns what ends the claim. That takes effect in a later task, when the application has been given the read. */
  claim(subnet: number): () => void {
    let resolve!: () => void;
    const claim = { subnet, ended: new Promise<void>((ended) => (resolve = ended)) };
    const end = (): void => {
      clearTimeout(timer);
      this.#claims.delete(claim);
      resolve();
    };
    const timer = setTimeout(end, PRIORITY_MS_MAX);
    this.#claims.add(claim);
    return () => void setTimeout(end);
  }

  /** What a request must wait for, if anything. Later claims do not make the wait longer. */
  wait(subnet: number): Promise<unknown> | undefined {
    const ends = [...this.#claims].filter((claim) => claim.subnet === subnet).map(({ ended }) => ended);
    return ends.length > 0 ? Promise.all(ends) : undefined;
  }
}
