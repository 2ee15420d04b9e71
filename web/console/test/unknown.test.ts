// What is not known is never shown as well, and what is known is not left out.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Verdict } from "../src/api/types";
import { blameInWords, withholdsAllClear } from "../src/words";
import { office, shows } from "./rig/agent";
import { eventually } from "./rig/cluster";
import { around, at, crowd, Room, type Member, type Script, type Stretch } from "./rig/room";

const { cluster, signedIn, visitor } = office();
const play = (script: Script) => new Room(cluster, script).play();
const host = { name: "Hal Host" };
const page = (fields: string) => `${cluster.url}/#${fields}`;

test("a relay's and a track's row show that their viewers' reports are missing", async (t) => {
  // Every other person is on the second relay.
  const people = [host, ...crowd(20)].map((who, i): Member => {
    const silent = i % 2 === 1 && i < 16;
    return { ...who, ...(silent && { withheld: [40, 60], givesUp: true }) };
  });
  await play({ id: "gaps", people });
  const agent = await signedIn(t, page(`room=gaps&from=${at(48)}&to=${at(52)}`));
  await shows(agent.row("Relay iad-gaps"), "80% missing");
  await shows(agent.row("Picture at viewers"), "40% missing");
  await shows(agent.row("Relay fra-gaps"), "all 10 fine");
});

test("time that is not loaded has no word on shared episodes", async (t) => {
  await play({
    id: "far",
    people: [host, { name: "Ida", outage: [20, 26] }, ...crowd(4)],
    uplink: [400, 408],
    seconds: 450,
  });
  const agent = await signedIn(t, page(`room=far&participant=u-1&from=${at(0)}&to=${at(60)}`));
  await shows(agent.region("Shared episodes"), "Host's uplink");
  const shared = agent.page.locator(".strip", { hasText: "Shared episodes" });
  await shows(shared, "none");
  await agent.page.route("**/timeline?*", (route) => route.abort());
  await agent.page.getByRole("slider").press("n");
  await shows(shared, "not loaded");
});

test("the keys go to viewers' own episodes too, and two senders at fault are named", async (t) => {
  const people = [host, { name: "Mateo Sato" }, { name: "Ida", outage: [15, 21] as Stretch }, ...crowd(8)];
  await play({ id: "keys", people, uplink: [40, 60], secondUplink: [48, 54] });
  const agent = await signedIn(t, page(`room=keys&from=${at(2)}&to=${at(4)}`));
  await shows(agent.region("Viewers' own episodes"), "Ida");
  await agent.page.getByRole("slider").press("n");
  await shows(agent.row("Everyone"), "1 of 10 hit");
  await agent.page.goto(page(`room=keys&from=${at(50)}&to=${at(52)}`));
  await shows(agent.page.locator(".strip", { hasText: "Shared episodes" }), "Hal Host's link", "Mateo Sato's link");
  await agent.reviewNarrow("two-senders");
  await agent.page.goto(page(`room=keys&shown=${at(-7000)}-${at(7000)}-${at(32)}`));
  await shows(agent.region("Timeline"), "That is this one second", "hit in 30 s");
});

test("each of a busy hour's episodes has its side", async (t) => {
  const laterOutages = Array.from({ length: 12 }, (_, i): Stretch => [20 + 30 * i, 23 + 30 * i]);
  await play({ id: "busy", people: [host, { name: "Bea", id: "u-busy", laterOutages }, ...crowd(3)], seconds: 400 });
  const agent = await signedIn(t, page("participant=u-busy"));
  const judged = agent.region("Stays").locator("p", { hasText: "The viewer's connection" });
  await eventually(async () => assert.equal(await judged.count(), 12));
});

test("a ticket's other episodes are offered, also after a reload", async (t) => {
  await play({ id: "6262", people: [host, { name: "Ines Duarte", outage: [400, 406] }, ...crowd(3)], seconds: 450 });
  const agent = await signedIn(t);
  await agent.ask(`Ines, room 6262, around ${around}`);
  await shows(agent.region("Other times"), "1 episode in this room");
  await agent.review("other-times");
  await agent.page.reload();
  await agent.region("Other times").getByRole("link").click();
  await shows(agent.headline(), "Ines Duarte's downlink");
});

test("a customer sees which of their own seconds are missing, and a host sees their upload", async (t) => {
  const noor: Member = { name: "Noor Haddad", withheld: [40, 60], givesUp: true };
  await play({ id: "2210", people: [host, noor, ...crowd(4)], uplink: [70, 78] });
  const agent = await signedIn(t);
  await shows(agent.region("How to ask"), "Whose side");
  const pageOf = async (fields: string) => {
    await agent.page.goto(page(`room=2210&${fields}`));
    await agent.makeLink("Link for the customer");
    return visitor(t, await agent.region("Link for the customer").locator("code").innerText());
  };
  const viewers = await pageOf(`participant=u-1&from=${at(45)}&to=${at(55)}`);
  await shows(viewers.row("You"), "reports missing");
  const hosts = await pageOf(`participant=u-0&from=${at(65)}&to=${at(85)}`);
  await shows(hosts.row("Your upload"), "89% lost");
  assert.equal(await hosts.row("You").count(), 0);
});

test("the filter Hit has the verdict's count, and a cohort's note leads to all its people", async (t) => {
  await play({ id: "8804", people: [host, { name: "Anna", outage: [20, 26] }, ...crowd(4)] });
  const agent = await signedIn(t);
  // Other rooms and cohorts take a fleet, so they are added to the answer.
  await agent.page.route(/\/verdict/, async (route) => {
    const response = await route.fetch();
    if (!response.ok()) return route.fulfill({ response });
    const verdict = (await response.json()) as Verdict;
    const other = { session: "other-room:1", participant: "other-room:1", affected: true, other_room: true };
    const cohort = { tag: "network", value: "AS3320", affected: 20, compared: 21, rooms: 4, status: "final" };
    await route.fulfill({ json: { ...verdict, cohort, incident: "c-1", witnesses: [...verdict.witnesses, other] } });
  });
  await agent.ask(`Anna, room 8804, around ${around}`);
  const witnesses = agent.region("Witnesses");
  await witnesses.getByLabel("Witnesses to show").selectOption("Hit");
  await shows(witnesses, /1 to 1 of 1/, "Anna");
  await witnesses.getByLabel("Witnesses to show").selectOption("Other rooms");
  await shows(witnesses, /1 to 1 of 1/, "Another room");
  assert.match((await witnesses.getByRole("link").getAttribute("href")) ?? "", /incident=c-1/);
  await agent.page.unrouteAll({ behavior: "ignoreErrors" });
});

// These come last, as a session that owes reports holds up the relays of every room.
test("the timeline goes to the episode that a waiting verdict finds", async (t) => {
  const late: Member = { name: "Lee Late", outage: [20, 28], withheld: [10, 300] };
  const room = await play({ id: "waits", people: [host, late, ...crowd(3)], seconds: 300 });
  const agent = await signedIn(t, page(`room=waits&participant=u-1&from=${at(0)}&to=${at(290)}`));
  await shows(agent.row("Lee Late"), "reports missing");
  await room.deliver(1);
  await shows(agent.row("Lee Late"), "lost 1 s");
});

test("a question back says that reports are awaited, and gives way to the verdict that they bring", async (t) => {
  const now = Math.floor((Date.now() - at(0)) / 1000);
  const pavel: Member = { name: "Pavel Marek", outage: [40, 48], laterOutages: [[380, 390]], withheld: [370, 400] };
  const room = await play({
    id: "9021",
    people: [host, pavel, ...crowd(3)],
    opensAt: now - 400,
    seconds: 400,
    unfinished: true,
  });
  const agent = await signedIn(t);
  // Whether such a mail is asked back is the server's choice, so the first answers are those of one that is.
  const choices = [{ text: "Just now", room: "9021", participant: "u-1", from: at(now - 300), to: at(now) }];
  const error = { code: "ambiguous", message: "Which time?", choices, provisional: true };
  await agent.page.route("**/v1/verdict", (route) => route.fulfill({ status: 409, json: { error } }));
  await agent.ask("Hi, my video in room 9021 froze just now. Pavel Marek");
  await shows(agent.page.locator("main"), "still awaited", "Not known yet");
  await agent.review("awaited-question");
  await room.deliver(1);
  await agent.page.unrouteAll();
  await shows(agent.region("Verdict"), "Pavel Marek's downlink");
});

test("a complaint that is not measured gets no all-clear, also after a reload", async (t) => {
  await play({ id: "echoes", people: [host, ...crowd(4)] });
  const agent = await signedIn(t, page(`room=echoes&participant=u-1&from=${at(10)}&to=${at(50)}&complaint=echo`));
  await shows(agent.region("Verdict"), "Not measured", "do not measure echo", "We cannot measure echo");
  await agent.page.reload();
  await shows(agent.region("Verdict"), "Not measured");
});

test("words that are not recognised get no all-clear, and each complaint outlasts a reload", async (t) => {
  await play({ id: "buzzes", people: [host, ...crowd(4)] });
  const span = `from=${at(10)}&to=${at(50)}`;
  const agent = await signedIn(t, page(`room=buzzes&participant=u-1&${span}&complaint=freeze,echo,other`));
  await shows(agent.region("Verdict"), "Not measured", "do not measure echo", "not recognised");
  await agent.page.reload();
  await shows(agent.region("Verdict"), "do not measure echo", "not recognised");
});

test("a verdict that is too early to tell is not labelled as an all-clear", () => {
  assert.equal(blameInWords({ side: "none", too_early: true }), "Too early to tell");
  assert.ok(withholdsAllClear({ side: "none", too_early: true }));
});

test("a person's row is not green over a long step that lacks some of their reports", async (t) => {
  const people = [host, { name: "Ida", withheld: [34, 52] as Stretch, givesUp: true }, ...crowd(3)];
  await play({ id: "long-gap", people });
  const shown = `${at(-7000)}-${at(7000)}-${at(40)}`;
  const agent = await signedIn(t, page(`room=long-gap&participant=u-1&from=${at(0)}&to=${at(90)}&shown=${shown}`));
  await shows(agent.row("Ida"), /\d+ s missing/);
});
