// A list has each thing once, says when it was, and says what it has left out.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Incident } from "../src/api/types";
import { Clock } from "../src/clock";
import { office, shows } from "./rig/agent";
import { eventually } from "./rig/cluster";
import { at, crowd, Room, type Script, type Stretch } from "./rig/room";

const { cluster, signedIn } = office();
const play = async (script: Script) => (await new Room(cluster, script).play()).settled();
const host = { name: "Hal Host" };
const twoDaysAgo = -2 * 86_400;
const thatDay = new Clock("UTC").day(at(twoDaysAgo + 40));

test("a search of the whole room finds an earlier meeting's faults, with their date, and stays through a reload", async (t) => {
  const people = [host, { name: "Bob Stone", outage: [20, 26] as Stretch }, ...crowd(6)];
  await play({ id: "weekly", people: [host, { name: "Bob Stone" }, ...crowd(6)] });
  await new Room(cluster, { id: "weekly", people, uplink: [40, 48], opensAt: twoDaysAgo }).play();
  const agent = await signedIn(t);
  const shared = agent.region("Shared episodes");
  await agent.ask("room weekly");
  await shows(shared, "None found from", "Other times were not searched");
  await agent.button("Search the whole room").click();
  await shows(shared.getByRole("listitem"), "Host's uplink", thatDay);
  await agent.page.reload();
  await shows(shared, "1 found from", "all that is kept of the room");
  await shows(agent.region("Viewers' own episodes").getByRole("listitem"), "Bob Stone");
  await agent.button("Whole room").click();
  await shows(agent.region("Timeline"), "only 4 h of it fit here");
  await shows(agent.page.locator(".head"), "30 s steps");
  await shows(agent.row("Present"), "8 sessions");
  await agent.review("whole-room");
  await agent.reviewNarrow("whole-room");
  await shared.getByRole("link").click();
  await shows(agent.page.locator(".moment"), `The room at ${thatDay}`, "7 of 7");
});

test("a relay is found in any capitals, and an old incident has its date", async (t) => {
  const people = [host, ...crowd(12)].map((who, i) => ({
    ...who,
    ...(i % 2 === 1 && { outage: [40, 50] as Stretch }),
  }));
  await play({ id: "old", people, relays: ["sin-0", "sin-1"], opensAt: twoDaysAgo });
  const agent = await signedIn(t);
  await agent.ask("relay sin-1");
  await shows(agent.region("Incidents").getByRole("link"), thatDay);
  await agent.ask("relay syd-9");
  await shows(agent.region("Incidents"), "None");
  await agent.ask("relay SIN-1");
  await shows(agent.headline(), /Relay sin-1/);
  await shows(agent.region("Incidents").getByRole("link"), thatDay);
  await agent.reviewNarrow("old-incident");
});

test("the lists of incidents go on past the server's page, and the largest open one is first on any page", async (t) => {
  const agent = await signedIn(t);
  const made = (i: number, open: boolean): Incident => ({
    id: `${String(open)}-${i}`,
    culprit: `r-${i}`,
    start: at(-i),
    ...(!open && { end: at(5 - i) }),
    affected: i,
    status: "final",
    sentence: `${open ? "Open" : "Ended"} fault ${i}.`,
  });
  const open = Array.from({ length: 1200 }, (_, i) => made(i, true));
  const all = [...open, ...Array.from({ length: 150 }, (_, i) => made(i, false))];
  await agent.page.route("**/v1/incidents?*", (route) => {
    const asked = new URL(route.request().url()).searchParams;
    const [list, first] = [asked.has("open") ? open : all, Number(asked.get("next"))];
    const end = first + Number(asked.get("limit") ?? 100);
    return route.fulfill({
      json: { incidents: list.slice(first, end), ...(end < list.length && { next: String(end) }) },
    });
  });
  await shows(agent.region("How to ask"), "Whose side");
  await agent.page.reload();
  const incidents = agent.region("Incidents");
  await shows(agent.headline(), /^1,200 shared faults/);
  await shows(incidents.getByRole("listitem").first(), "Open fault 1199.");
  await shows(incidents, "These are 10 of 1,200 incidents", "Ended fault 9.");
  for (const last of [109, 149]) {
    await agent.button("Show more incidents").last().click();
    await shows(incidents, `Ended fault ${last}.`);
  }
  assert.equal(await agent.button("Show more incidents").count(), 1);
});

test("viewers' own episodes are listed for a room that is too large for one answer", async (t) => {
  await play({ id: "lecture", people: [host, { name: "Bob Stone", outage: [20, 26] }, ...crowd(4)] });
  const agent = await signedIn(t);
  // Hundreds of people for half an hour would take long to play, so the answers alone are those of such a room.
  await agent.page.route("**/episodes?*", async (route) => {
    const found = (await (await route.fetch()).json()) as { from: number; to: number };
    const tooLarge = found.to - found.from > 6 * 60_000;
    await route.fulfill({ json: tooLarge ? { ...found, viewers: undefined, viewers_omitted: true } : found });
  });
  await agent.ask("room lecture");
  await shows(agent.region("Viewers' own episodes"), "Bob Stone", "1 found from");
});

test("an episode that crosses a stay's hour is listed once, and whole", async (t) => {
  const people = [host, { name: "Lea Long", id: "u-long", outage: [3594, 3606] as Stretch }, ...crowd(2)];
  await play({ id: "seminar", people, seconds: 3660, opensAt: -7200 });
  const agent = await signedIn(t);
  await agent.page.goto(`${cluster.url}/#participant=u-long`);
  const hours = agent.region("Stays").getByRole("listitem");
  await shows(hours.first(), "runs on into this one");
  await shows(hours.last(), "for 12 s: The viewer's connection");
  assert.equal(
    await agent
      .region("Stays")
      .getByRole("link", { name: /, for \d/ })
      .count(),
    1,
  );
  await agent.reviewNarrow("two-hours");
});

test("older stays are added to the newer ones", async (t) => {
  const agent = await signedIn(t);
  const sam = { name: "Sam Daily", id: "u-daily" };
  // Each of the person's devices is a session, and these fill the server's first page.
  await play({ id: "daily", people: [host, ...Array.from({ length: 110 }, () => sam)], seconds: 10 });
  for (let hour = 1; hour <= 13; hour++)
    await new Room(cluster, { id: `day-${hour}`, people: [host, sam], seconds: 10, opensAt: -3600 * hour }).play();
  await agent.page.goto(`${cluster.url}/#participant=u-daily`);
  await agent.button("Show older stays").click();
  await shows(agent.region("Stays"), "Room day-13", "Room daily");
  await eventually(async () => assert.equal(await agent.button("Show older stays").count(), 0));
  await agent.page.getByRole("link", { name: "Room day-13" }).click();
  await shows(agent.headline(), "Room day-13");
  await agent.page.goBack();
  await shows(agent.region("Stays"), "Room day-13", "Room daily");
});

test("a room's chart never folds away the sender who is at fault", async (t) => {
  await play({ id: "panel", people: [{ name: "Zed Last" }, ...crowd(6)], uplink: [40, 48] });
  const agent = await signedIn(t);
  await agent.page.route("**/timeline?*", async (route) => {
    const found = (await (await route.fetch()).json()) as { tracks: object[] };
    const speakers = ["Abe", "Bea", "Cy"].map((name) => ({ ...found.tracks[0], from: name, name }));
    await route.fulfill({ json: { ...found, tracks: [...speakers, ...found.tracks] } });
  });
  await agent.ask("room panel");
  await shows(agent.region("Timeline"), "Show 2 more senders", "Host: Zed Last");
});

test("of two episodes of one viewer that overlap, each opens its own verdict", async (t) => {
  const bob = { name: "Bob Stone", id: "u-two-devices" };
  await play({ id: "7001", people: [host, { ...bob, outage: [20, 34] }, { ...bob, outage: [30, 38] }, ...crowd(8)] });
  const agent = await signedIn(t);
  for (const lasting of ["for 14 s", "for 8 s"]) {
    await agent.ask("room 7001");
    await agent.region("Viewers' own episodes").getByRole("link", { name: lasting }).click();
    await shows(agent.region("Verdict"), lasting);
  }
});

test("a viewer's own outage just before a shared fault is listed, and opens its own verdict", async (t) => {
  await play({ id: "7002", people: [host, { name: "Bob Stone", outage: [34, 39] }, ...crowd(8)], uplink: [40, 55] });
  const agent = await signedIn(t);
  const own = agent.region("Viewers' own episodes");
  await agent.ask("room 7002");
  await shows(own, "Bob Stone", "1 found from");
  await own.getByRole("link").click();
  await shows(agent.headline(), "Bob Stone's downlink");
});
