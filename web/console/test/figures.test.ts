// The summary's span and figures, and the words beside them, say what the verdicts say.

import assert from "node:assert/strict";
import { test } from "node:test";
import { roomURL } from "../src/api/request";
import type { Timeline, Verdict } from "../src/api/types";
import { office, shows } from "./rig/agent";
import { eventually } from "./rig/cluster";
import { around, at, crowd, Room, type Member, type Script } from "./rig/room";

const { cluster, signedIn } = office();
const play = (script: Script) => new Room(cluster, script).play();
const host = { name: "Hal Host" };
const field = (second: number) => new Date(at(second)).toISOString().slice(0, 16);

test("the summary of a long room covers the open episode, counts all whom it hit at once, and keeps its form", async (t) => {
  const [people, early] = [[host, ...crowd(20)], -5 * 3600];
  await play({ id: "long", people, opensAt: early, uplink: [40, 46] });
  await play({ id: "long", people });
  const agent = await signedIn(t, `${cluster.url}/#room=long&from=${at(early + 40)}&to=${at(early + 46)}`);
  const to = agent.page.getByLabel("To", { exact: true });
  await agent.page.getByRole("link", { name: "how the event went" }).click();
  await shows(agent.region("Summary"), /People hit\s*20/, " 20 lost picture or speech at once");

  await to.fill(field(120));
  await agent.button("Sum up this time").click();
  await shows(agent.page.getByRole("alert"), "240 minutes");
  await to.fill(field(early + 120));
  await agent.button("Sum up this time").click();
  await shows(agent.region("Summary"), /People hit\s*20/);
});

test("the summary's fields follow the zone, and an empty or reversed span is pointed out", async (t) => {
  await play({ id: "form", people: [host, ...crowd(4)], uplink: [40, 46] });
  const agent = await signedIn(t, `${cluster.url}/#summary=form`);
  const [from, to] = [agent.page.getByLabel("From", { exact: true }), agent.page.getByLabel("To", { exact: true })];
  await from.fill(field(-120));
  await to.fill(field(180));
  await agent.page.getByLabel("Time zone").selectOption("Asia/Tokyo");
  const inTokyo = (second: number) => field(second + 9 * 3600);
  await eventually(async () => assert.equal(await from.inputValue(), inTokyo(-120)));
  await agent.button("Sum up this time").click();
  await agent.page.waitForURL(new RegExp(`from=${at(-120)}&to=${at(180)}`));
  await shows(agent.region("Summary"), /People hit\s*4/);

  await to.fill(inTokyo(-300));
  assert(await to.evaluate((input: HTMLInputElement) => input.validity.rangeUnderflow));
  await from.fill(inTokyo(-600));
  await agent.button("Sum up this time").click();
  await shows(agent.region("Summary"), "Nobody reported from the room in this time");
});

test("n reaches an episode that is listed but not on the chart", async (t) => {
  const people = [host, ...crowd(4)];
  await play({ id: "twice", people, opensAt: -300, uplink: [40, 46] });
  await play({ id: "twice", people, uplink: [40, 46] });
  const agent = await signedIn(t, `${cluster.url}/#room=twice&from=${at(-260)}&to=${at(-254)}`);
  await shows(agent.region("Shared episodes"), "2 found");
  const slider = agent.page.getByRole("slider");
  await eventually(async () => {
    await slider.press("n");
    assert(Math.abs(1000 * Number(await slider.getAttribute("aria-valuenow")) - at(40)) <= 2000);
  });
});

test("the row of shared episodes names both of two faults, and a verdict is on the one that was opened", async (t) => {
  await play({ id: "both", people: [host, ...crowd(4)], uplink: [40, 46] });
  const agent = await signedIn(t);
  // A scripted room has no relay's fault, so one is added to its answer.
  await agent.page.route("**/timeline?*", async (route) => {
    const response = await route.fetch();
    if (!response.ok()) return route.fulfill({ response });
    const room = (await response.json()) as Timeline;
    const relays = { ...room.episodes[0], side: "relay", culprit: "sin-2", start: at(30), end: at(60) };
    await route.fulfill({ response, json: { ...room, episodes: [relays, ...room.episodes] } });
  });
  await shows(agent.region("How to ask"), "Whose side");
  await agent.page.goto(`${cluster.url}/#room=both&from=${at(40)}&to=${at(46)}`);
  await shows(agent.page.locator(".strip", { hasText: "Shared episodes" }), "Sender's link, Relay sin-2");
  await agent.reviewNarrow("two-faults-at-once");
  await agent.region("Timeline").getByRole("button", { name: "Guest 0" }).click();
  const link = (await agent.page.getByRole("link", { name: "Their verdict" }).getAttribute("href")) ?? "";
  assert(Math.abs(Number(new URLSearchParams(link).get("from")) - at(40)) <= 2000, link);
  await agent.page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a cohort's pages name its fault, and say why their counts differ", async (t) => {
  await (await play({ id: "8801", people: [host, { name: "Anna", outage: [20, 26] }, ...crowd(4)] })).settled();
  const agent = await signedIn(t);
  const { page } = agent;
  // A cohort takes a fleet of rooms, which would take long to play, so the answers alone are those of one.
  const cohort = { tag: "network", value: "AS3320", affected: 1, compared: 1, rooms: 41, status: "final" };
  await page.route(/\/verdict/, async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, json: { ...((await response.json()) as object), cohort } });
  });
  await agent.ask(`Anna, room 8801, around ${around}`);
  await shows(agent.region("Verdict"), "A fault of network AS3320, on the viewer's side");
  await shows(agent.region("Witnesses"), "is over 41 rooms");
  await page.getByRole("link", { name: /^Anna/ }).first().click();
  await page.getByRole("link", { name: "A fault of network AS3320" }).first().waitFor();

  const incident = { ...cohort, id: "c-1", side: "cohort", start: at(20), end: at(26), sentence: "1 of 1 on AS3320." };
  const body = "room,participant,seconds_lost,status\n8801,u-1,6.0,final\n8801,u-2,6.0,final\n";
  await page.route("**/v1/incidents/c-1", (route) => route.fulfill({ json: incident }));
  await page.route("**/affected.csv", (route) => route.fulfill({ body, headers: { "Freezeframe-Status": "final" } }));
  await page.goto(`${cluster.url}/#incident=c-1`);
  await shows(agent.region("Who was hit"), "2 people", "those who lost a sender in this cohort");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("the search of witnesses spells letters as tickets do", async (t) => {
  await play({ id: "8802", people: [host, { name: "Søren" }, { name: "Łukasz" }, ...crowd(2)], uplink: [40, 46] });
  const agent = await signedIn(t);
  await agent.ask(`Soren, room 8802, around ${around}`);
  const witnesses = agent.region("Witnesses");
  for (const [typed, name] of Object.entries({ soren: "Søren", Lukasz: "Łukasz" })) {
    await witnesses.getByRole("searchbox").fill(typed);
    await shows(witnesses, /1 to 1 of 1/, name);
  }
});

test("a summary of part of a long room says so, and leads to the rest", async (t) => {
  const people = [host, ...crowd(5)];
  await play({ id: "all-day", people, opensAt: -5 * 3600, uplink: [40, 48] });
  // The first meeting may let the watermark pass the second, so the status is either final or revised.
  await play({ id: "all-day", people });
  const agent = await signedIn(t, `${cluster.url}/#summary=all-day`);
  await shows(agent.region("Summary"), "cover only its last 4 h", /People hit\s*0/);
  await agent.page.getByRole("link", { name: "Sum up the time before" }).click();
  await shows(agent.region("Summary"), /People hit\s*5/);
});

test("a summary of a room that met on two days leads to the first meeting", async (t) => {
  const people = [host, ...crowd(5)];
  await play({ id: "two-days", people, opensAt: -24 * 3600, uplink: [40, 48] });
  await play({ id: "two-days", people });
  const agent = await signedIn(t, `${cluster.url}/#summary=two-days`);
  await agent.page.getByRole("link", { name: "Sum up the time before" }).click();
  await shows(agent.region("Summary"), /People\s*0/);
  await agent.page.getByRole("link", { name: "Sum up its first hours" }).click();
  await shows(agent.region("Summary"), /People hit\s*5/, "Sum up the time after");
  await agent.reviewNarrow("first-hours");
});

test("an episode inside a worse one opens its own verdict, and leaves the worse one final", async (t) => {
  const people = [host, { name: "Mateo Sato" }, ...crowd(8)];
  await (await play({ id: "inside", people, uplink: [30, 60], secondUplink: [42, 48] })).settled();
  const agent = await signedIn(t, `${cluster.url}/#room=inside&participant=u-2&from=${at(0)}&to=${at(90)}`);
  await shows(agent.region("Verdict"), "Host's uplink");
  await agent.region("Shared episodes").locator("li", { hasText: "Mateo Sato's" }).getByRole("link").click();
  await shows(agent.headline(), "Mateo Sato's uplink");
  const inner = agent.page.url();
  await agent.makeLink("Make a permanent link");
  await shows(agent.headline(), "Mateo Sato's uplink");

  await agent.page.goto(inner.replace("&culprit=u-1", ""));
  await shows(agent.headline(), "Host's uplink");
  await shows(agent.region("Verdict"), /Final/);
});

test("a room's pages say which losses came during a cohort's fault", async (t) => {
  const [member, other] = [{ network: "AS3320" }, { network: "AS1" }];
  const anna: Member = { name: "Anna", tags: member, outage: [20, 26], laterOutages: [[70, 76]] };
  const others = crowd(12).map((who) => ({ ...who, tags: other }));
  await play({ id: "8803", people: [host, anna, { name: "Ben", tags: other, outage: [20, 26] }, ...others] });
  const agent = await signedIn(t);
  const { page } = agent;
  const fault = { id: "c-1", side: "cohort", tag: "network", value: "AS3320", start: at(20), end: at(26) };
  const spared = { ...fault, id: "c-2", start: at(40), end: at(46) };
  await page.route("**/v1/incidents?side=cohort*", (route) => route.fulfill({ json: { incidents: [fault, spared] } }));
  for (const [id, room] of Object.entries({ "c-1": "8803", "c-2": "elsewhere" })) {
    const body = `room,participant,seconds_lost,status\n${room},u-1,6.0,final\n`;
    await page.route(`**/${id}/affected.csv`, (route) => route.fulfill({ body }));
  }
  await shows(agent.region("How to ask"), "Whose side");
  await page.goto(`${cluster.url}/#room=8803`);
  const rows = agent.region("Viewers' own episodes").locator("li");
  await shows(rows, "Anna, during a fault of network AS3320");
  assert.deepEqual([await rows.count(), await rows.filter({ hasText: "AS3320" }).count()], [3, 1]);
  await page.getByRole("link", { name: "how the event went" }).click();
  // Anna lost 12 s in all, and the second fault spared this room.
  const notices = agent.region("Where the time went").locator(".notice");
  await shows(notices, "A fault of network AS3320", /cost 1 person here 6 s\.$/);
  assert.equal(await notices.count(), 1);
  await agent.review("summary-with-a-cohort");
});

test("a live room's newest second lacks the reports of those who have fallen silent", async (t) => {
  const opensAt = Math.floor((Date.now() - at(0)) / 1000) - 20;
  await play({ id: "silent", people: [host, ...crowd(5)], opensAt, seconds: 10, unfinished: true });
  const agent = await signedIn(t);
  await shows(agent.region("How to ask"), "Whose side");
  // The page would soon load a later answer, so it is given the one of a known second.
  const second = 1000 * Math.floor(Date.now() / 1000 - 1);
  const url = roomURL("silent", "timeline", { from: second - 30_000, to: second + 30_000 });
  const room = await cluster.call<Timeline>(url, cluster.manifest.agent_key);
  await agent.page.route("**/timeline?*", (route) => route.fulfill({ json: room }));
  await agent.page.goto(`${cluster.url}/#room=silent&from=${second}&to=${second + 1000}`);
  await shows(agent.row("Reports"), "6 of 6 missing");
  await shows(agent.row("Everyone"), "100% missing");
});

test("a mail about just now gets its provisional verdict, and even after a reload is read again if that has no episode", async (t) => {
  const now = Math.floor((Date.now() - at(0)) / 1000);
  const pavel: Member = { name: "Pavel Novak", outage: [20, 28], withheld: [560, 620] };
  await play({ id: "4402", people: [host, pavel, ...crowd(3)], opensAt: now - 620, seconds: 620, unfinished: true });
  const agent = await signedIn(t);
  await agent.ask("Hello,\nmy video froze just now in room 4402.\nThanks, Pavel Novak");
  await shows(agent.region("Verdict"), /Provisional/, "Pavel Novak");
  await agent.page.reload();
  await shows(agent.region("Verdict"), /Provisional/, "Pavel Novak");

  // The verdict would take minutes to become final, so the answers of that time are made up.
  const earlier = roomURL("4402", "verdict", { participant: "u-1", from: at(now - 620), to: at(now - 560) });
  const json = await cluster.call<Verdict>(earlier, cluster.manifest.agent_key);
  await agent.page.route("**/v1/verdict", (route) => route.fulfill({ json }));
  await agent.page.route("**/rooms/4402/verdict?*", async (route) => {
    const response = await route.fetch();
    const verdict = (await response.json()) as Verdict;
    await route.fulfill({ response, json: verdict.start ? verdict : { ...verdict, status: "final", side: "none" } });
  });
  await shows(agent.headline(), "Pavel Novak's downlink");
  await agent.page.unrouteAll({ behavior: "ignoreErrors" });
});
