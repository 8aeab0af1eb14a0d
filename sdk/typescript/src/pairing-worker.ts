// The Web Worker that computes a page's pairings. It answers in the order in which it was asked.

import { isSigned, loadPairing, type Signed } from "./pairing.ts";

void loadPairing();
onmessage = ({ data }: MessageEvent<Signed>) => {
  isSigned(data).then(
    (verdict) => postMessage(verdict),
    (error) => postMessage(String(error)),
  );
};
