// For webhooks: reading what `tess bridge` posts.

export interface Post<T> {
  cell: string;
  outbox: string;
  id: string;
  value: T;
}

const STRING_OR_NUMBER = /"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g;

/**
 * Reads a post's body. `JSON.parse` would round a whole number from 2^53 on, so this gives that as a string of its digits,
 * as the bridge's other answers do.
 */
export function parsePost<T>(body: string): Post<T> {
  const isRounded = (token: string): boolean => /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token));
  return JSON.parse(body.replace(STRING_OR_NUMBER, (token) => (isRounded(token) ? `"${token}"` : token)));
}
