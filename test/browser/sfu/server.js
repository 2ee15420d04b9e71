// One mediasoup worker and one room, on loopback. Pages signal with POST /<method>.
// It prints its addresses as one line of JSON, and ends with its standard input.

import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { createWorker } from "mediasoup";

const worker = await createWorker({ rtcMinPort: 24000, rtcMaxPort: 24999 });
const webRtcServer = await worker.createWebRtcServer({ listenInfos: [{ protocol: "udp", ip: "127.0.0.1" }] });
const router = await worker.createRouter({
  mediaCodecs: [
    { kind: "audio", mimeType: "audio/opus", clockRate: 48000, channels: 2 },
    { kind: "video", mimeType: "video/VP8", clockRate: 90000 },
  ],
});

const objects = new Map();
const producers = [];
const keep = (object) => objects.set(object.id, object).get(object.id);

const methods = {
  capabilities: () => router.rtpCapabilities,
  async transport() {
    const transport = keep(await router.createWebRtcTransport({ webRtcServer }));
    const { id, iceParameters, iceCandidates, dtlsParameters } = transport;
    return { id, iceParameters, iceCandidates, dtlsParameters };
  },
  connect: ({ id, dtlsParameters }) => objects.get(id).connect({ dtlsParameters }),
  async produce({ id, kind, rtpParameters, from }) {
    const producer = await objects.get(id).produce({ kind, rtpParameters });
    producers.push({ producerId: producer.id, from });
    return { id: producer.id };
  },
  producers: () => producers,
  /** A consumer starts paused, so that its key frame does not come before the page is ready. */
  async consume({ id, ...options }) {
    const consumer = keep(await objects.get(id).consume({ ...options, paused: true }));
    return { id: consumer.id, kind: consumer.kind, rtpParameters: consumer.rtpParameters };
  },
  pause: ({ id }) => objects.get(id).pause(),
  resume: ({ id }) => objects.get(id).resume(),
};

const server = createServer(async (request, response) => {
  response.setHeader("Access-Control-Allow-Origin", process.argv[2]);
  try {
    response.end(JSON.stringify((await methods[request.url.slice(1)](await json(request))) ?? {}));
  } catch (error) {
    response.writeHead(500).end(String(error));
  }
});
server.listen(0, "127.0.0.1", async () => {
  const [{ port }] = (await methods.transport()).iceCandidates;
  console.log(JSON.stringify({ url: `http://127.0.0.1:${server.address().port}`, port, pid: worker.pid }));
});
process.stdin.resume().on("end", () => {
  worker.close();
  process.exit();
});
