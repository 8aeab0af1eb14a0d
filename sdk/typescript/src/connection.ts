// One WebSocket to one source.
//
// **`socket.one`.** All requests share one WebSocket to `/v1/socket`, which is opened for the first. Each is
// sent at once, a read as `Query`. An idle client sends no pings. A read of up to 512 bytes that causes a
// dial, while no connection is open, also goes in the URL (`socket.early-read`).
//
// **`work.responses`.** A source that sends more than four responses for each request, besides subscriptions'
// updates, is disconnected.

import { toHex } from "./bytes.ts";
import { dialPenalties } from "./dial-penalty.ts";
import { Invalid } from "./errors.ts";
import { openSocket } from "./platform.ts";
import { decodeResponses, encodeMessage, type Response } from "./wire.ts";

const MESSAGE_BYTES_MAX = 4 * 1024 * 1024;
/** Rule `socket.one`. Proxies limit the length of a URL. */
const EARLY_READ_BYTES_MAX = 512;
/** Rule `work.responses`. A call can be accepted, and then get a verdict or a rejection. The rest is slack. */
const [ANSWERS_A_REQUEST, UNASKED_MAX] = [4, 64];
/** An honest server closes a message once it passes 256 KiB, and an update has over 130 bytes. */
const MESSAGE_UPDATES_MAX = 4096;

export interface ConnectionEvents {
  onOpen(handshakesMs: number): void;
  onResponse(response: Response): void;
  /** The connection is closed. The error is `Invalid` if the source sent something false or malformed. */
  onFailure(error: Error): void;
}

/** Encodes requests and decodes responses. It reports nothing once it is closed. */
export class Connection {
  isOpen = false;
  #socket?: WebSocket;
  #request?: AbortController;
  #isClosed = false;
  /** How many more responses may come, besides subscriptions' updates. */
  #answers = UNASKED_MAX;

  constructor(
    readonly url: string,
    private readonly events: ConnectionEvents,
    /** Rule `socket.early-read`. The source may answer it as soon as the socket is open. It must be sent as well. */
    private readonly earlyRead?: Uint8Array,
  ) {
    if (!dialPenalties.needsRequest(url)) {
      this.#open(url);
      return;
    }
    // Any status will do. A page can read only the source's own replies, and not a proxy's.
    this.#request = new AbortController();
    fetch(`${url}/v1/socket`, { method: "HEAD", cache: "no-store", signal: this.#request.signal }).then(
      () => this.#isClosed || this.#open(url),
      () => this.fail(new Error("the connection failed")),
    );
  }

  #open(url: string): void {
    const startedMs = performance.now();
    const { earlyRead } = this;
    const query = earlyRead && earlyRead.length <= EARLY_READ_BYTES_MAX ? `?read=${toHex(earlyRead)}` : "";
    try {
      this.#socket = openSocket(`${url.replace(/^http/, "ws")}/v1/socket${query}`);
    } catch (error) {
      // A page that came by HTTPS may not open a plain socket.
      queueMicrotask(() => this.fail(error as Error));
      return;
    }
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onopen = () => {
      this.isOpen = true;
      dialPenalties.noteOpened(url);
      this.events.onOpen(performance.now() - startedMs);
    };
    this.#socket.onmessage = ({ data }) => this.#receive(data);
    this.#socket.onerror = () => {
      if (!this.isOpen && !this.#isClosed) dialPenalties.noteFailed(url);
      this.fail(new Error("the connection failed"));
    };
    this.#socket.onclose = ({ reason }) => this.fail(new Error(reason || "the connection was closed"));
  }

  send(request: Uint8Array): void {
    if (!this.isOpen) return;
    this.#answers += ANSWERS_A_REQUEST;
    this.#socket!.send(encodeMessage(request));
  }

  close(): void {
    [this.isOpen, this.#isClosed] = [false, true];
    this.#socket?.close();
  }

  fail(error: Error): void {
    if (this.#isClosed) return;
    this.close();
    this.events.onFailure(error);
  }

  #receive(data: unknown): void {
    if (this.#isClosed) return;
    try {
      if (!(data instanceof ArrayBuffer) || data.byteLength > MESSAGE_BYTES_MAX)
        throw new Invalid("a message is text, or too long");
      const responses = decodeResponses(new Uint8Array(data), this.#answers + MESSAGE_UPDATES_MAX);
      this.#answers -= responses.filter((response) => !("isUpdate" in response)).length;
      if (this.#answers < 0) throw new Invalid("there are more responses than were asked for");
      for (const response of responses) this.events.onResponse(response);
    } catch (error) {
      if (!(error instanceof Invalid)) throw error;
      this.fail(error);
    }
  }
}
