import { type Outbox, isRange } from "./outbox.js";
import { INTERVAL_MS } from "./report.js";
import type { Timekeeper } from "./timekeeper.js";
import { Encoder, type Refusal, type ServerFrame, decodeFrames } from "./wire.js";

/** How many items may await their ack. It is a few minutes of backlog in one round trip. */
const WINDOW = 256;
/** The size at which a message is closed. */
const MESSAGE_BYTES = 32 << 10;
/** The same until the first ack. On a slow line, a large message would outlast the wait for its ack on every connection. */
const FIRST_MESSAGE_BYTES = 4 << 10;
/** How long an answer may be overdue before another server is tried. An election takes less. */
const SILENCE_MS = 10_000;

/** What one Hello has set up. */
interface Channel {
  encoder: Encoder;
  end: (refusal: Refusal) => void;
  welcomed: boolean;
  pace: number;
  ackDelayMs: number;
  acked: number;
}

/** One WebSocket, over which an outbox is emptied. */
export class Stream {
  /** Whether the handshake succeeded. */
  opened = false;
  private readonly socket: WebSocket;
  private channel?: Channel;
  private watchdog?: ReturnType<typeof setTimeout>;
  /** Sends the gathered reports once the oldest has waited for the pace, however few have followed it. */
  private overdue?: ReturnType<typeof setTimeout>;
  private urgent = false;
  private writing = false;

  constructor(
    url: string,
    private readonly outbox: Outbox,
    private readonly time: Timekeeper,
    private readonly onAck: () => void,
  ) {
    this.socket = new WebSocket(url.replace(/^http/, "ws") + "/v1/stream");
    this.socket.binaryType = "arraybuffer";
    this.socket.onclose = () => this.fail("the connection failed");
    this.socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
      try {
        // The time comes first, so that the backlog which a Welcome releases can have it.
        const frames = [...decodeFrames(new Uint8Array(data))];
        for (const frame of frames) if (frame.type === "time") this.handle(frame);
        for (const frame of frames) if (frame.type !== "time") this.handle(frame);
      } catch (error) {
        this.fail(String(error));
      }
    };
  }

  get alive(): boolean {
    return this.socket.readyState <= WebSocket.OPEN;
  }

  get welcomed(): boolean {
    return !!this.channel?.welcomed;
  }

  /** Says Hello, and resolves when the channel has ended. All that is unacknowledged is then back in the outbox. */
  converse(token: string, dialMs: number): Promise<Refusal> {
    return new Promise((end) => {
      const encoder = new Encoder();
      this.channel = { encoder, end, welcomed: false, pace: 1, ackDelayMs: 0, acked: 0 };
      const greet = () => {
        this.opened = true;
        this.watch(SILENCE_MS);
        if (this.outbox.unsure) encoder.askSaved();
        this.transmit(encoder.hello(token));
      };
      this.watch(dialMs);
      if (this.opened) greet();
      else this.socket.onopen = greet;
    });
  }

  /** Sends what is due. Healthy reports wait for the server's pace, unless hurried. */
  send(hurry: boolean): void {
    const { channel, outbox } = this;
    this.urgent ||= hurry;
    if (!channel?.welcomed) return;
    // The browser has cut the last call off, maybe within a frame.
    if (this.writing) {
      this.fail("a message was left unfinished");
      return;
    }
    this.writing = true;
    const { encoder } = channel;
    const { gatherer } = outbox;
    const { correction } = this.time;
    if (correction) outbox.date(correction);
    const turn = gatherer.isTurn(outbox.counts.made, channel.pace);
    const due = this.urgent || outbox.waiting >= channel.pace || turn;
    if (due && outbox.waiting && !outbox.flying.length) this.watch(channel.ackDelayMs + SILENCE_MS);
    for (let item; due && outbox.flying.length < WINDOW && (item = outbox.take());) {
      if (encoder.size > (channel.acked ? MESSAGE_BYTES : FIRST_MESSAGE_BYTES)) this.socket.send(encoder.finish());
      if (isRange(item)) encoder.dropped(item);
      else encoder.report(item);
      if (outbox.flying.length === WINDOW) encoder.flush();
    }
    this.urgent = due && outbox.waiting > 0;
    if (due) this.stopGathering();
    else if (outbox.waiting) this.overdue ??= setTimeout(() => this.send(true), channel.pace * INTERVAL_MS);
    if (gatherer.alarm && encoder.size) {
      encoder.alarm();
      gatherer.alarm = false;
    }
    // A question for the time can go with the reports that are gathered.
    if (due || !this.time.settled) this.transmit(encoder, turn && encoder.size ? (channel.pace - 1) * INTERVAL_MS : 0);
    this.writing = false;
  }

  close(): void {
    this.fail("the connection was closed");
  }

  private stopGathering(): void {
    clearTimeout(this.overdue);
    this.overdue = undefined;
  }

  private transmit(encoder: Encoder, silenceMs?: number): void {
    const asked = this.time.ask(silenceMs);
    if (asked !== undefined) encoder.askTime(asked);
    if (encoder.size) this.socket.send(encoder.finish());
  }

  private handle(frame: ServerFrame): void {
    const { channel, outbox } = this;
    if (!channel) return;
    switch (frame.type) {
      case "welcome": {
        if (channel.welcomed) return;
        channel.welcomed = true;
        channel.encoder.layouts = frame.layouts;
        channel.ackDelayMs = frame.ackDelayMs;
        channel.pace = Math.min(frame.pace, WINDOW);
        outbox.unsure = false;
        const progressed = frame.saved && outbox.forget(frame.saved);
        this.watch();
        this.send(true);
        if (progressed) this.onAck();
        return;
      }
      case "pace":
        channel.pace = Math.min(frame.pace, WINDOW);
        this.send(false);
        return;
      case "time":
        this.time.answer(frame.asked, frame.server);
        return;
      case "refusal":
        this.end(frame);
        return;
      case "ack": {
        const count = frame.count - channel.acked;
        if (count > outbox.flying.length) throw new Error("the server acknowledged more than was sent");
        if (count <= 0) return;
        channel.acked = frame.count;
        outbox.acknowledge(count);
        this.watch(outbox.flying.length ? channel.ackDelayMs + SILENCE_MS : undefined);
        if (this.urgent) this.send(true);
        this.onAck();
      }
    }
  }

  /** Gives the server so long for its next answer, or with no argument expects none. */
  private watch(ms?: number): void {
    clearTimeout(this.watchdog);
    if (ms !== undefined) this.watchdog = setTimeout(() => this.fail("the server does not answer"), ms);
  }

  private fail(reason: string): void {
    this.outbox.unsure ||= !!this.channel && this.outbox.flying.length > 0;
    this.end({ action: "elsewhere", waitMs: 0, code: "network", reason });
  }

  private end(refusal: Refusal): void {
    const { channel, socket } = this;
    this.channel = undefined;
    this.stopGathering();
    this.watch();
    if (refusal.action !== "retry") {
      socket.onopen = socket.onmessage = socket.onclose = null;
      socket.close();
    }
    if (!channel) return;
    this.outbox.recall();
    channel.end(refusal);
  }
}
