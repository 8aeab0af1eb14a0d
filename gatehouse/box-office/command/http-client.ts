// Small requests, of which a server makes three for each join. A stream for each answer would cost more than all else that it does.

import type { Dispatcher } from "undici";

const utf8 = new TextDecoder();

export interface TextResponse {
  status: number;
  text: string;
}

export function requestText(
  dispatcher: Dispatcher,
  options: Dispatcher.DispatchOptions,
): Promise<TextResponse> {
  return new Promise((resolve, reject) => {
    const chunks: Buffer[] = [];
    let status = 0;
    dispatcher.dispatch(options, {
      onRequestStart() {},
      onResponseStart: (_, code) => void (status = code),
      onResponseData: (_, chunk) => void chunks.push(chunk),
      onResponseEnd: () => resolve({ status, text: utf8.decode(Buffer.concat(chunks)) }),
      onResponseError: (_, error) => reject(error),
    });
  });
}
