// An app that publishes or subscribes again gets a new transceiver, and may still label the old one alike.

import assert from "node:assert/strict";
import { test } from "node:test";
import { connection, transceiver } from "./peer.js";
import { World } from "./world.js";

test("a track that plays is not also listed as switched off", async (t) => {
  const world = new World(t);
  const all = ["0", "1"].map((mid) => transceiver(mid, "video", mid === "0" ? "sendrecv" : "inactive"));
  const flowing = () => all.filter((one) => one.currentDirection === "sendrecv");
  const stats = () =>
    flowing().flatMap(({ mid }) => ["in", "out"].map((way) => ({ id: way + mid, type: `${way}bound-rtp`, mid })));
  const label = () => ({ track: "cam", from: "u-1" });
  world.start().attach(connection(all, stats), { sent: label, received: label });
  await world.pass(1200);
  Object.assign(all[0] ?? {}, { currentDirection: "inactive" });
  await world.pass(600);
  Object.assign(all[1] ?? {}, { currentDirection: "sendrecv" });
  await world.pass(2000);
  Object.assign(all[1] ?? {}, { currentDirection: "inactive" });
  await world.pass(300);
  const flags = (list: "sent" | "received") =>
    world.reports.map((report) =>
      report[list]?.map((track) => Object.keys(track).find((key) => Reflect.get(track, key) === true) ?? "on").join(),
    );
  assert.deepEqual(flags("sent"), ["on", "was_muted", "on", "muted,muted"]);
  assert.deepEqual(flags("received"), ["on", "was_paused", "on", "paused,paused"]);
});
