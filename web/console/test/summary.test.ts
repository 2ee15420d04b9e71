import assert from "node:assert/strict";
import { test } from "node:test";
import { office, shows } from "./rig/agent";
import { around, at, crowd, Room, type Script, type Stretch } from "./rig/room";

const { cluster, signedIn } = office();
const play = async (script: Script) => (await new Room(cluster, script).play()).settled();
const host = { name: "Hal Host" };

test("a room's summary shows where the time went, by episode and by tag", async (t) => {
  const audience = crowd(60).map((who, i) => ({
    ...who,
    tags: { network: i < 3 ? "<b>AS64500</b>" : `AS${64501 + (i % 8)}`, app: i % 3 ? "web 4.2" : "ios 4.1" },
    ...(i < 3 && { outage: [10 + 15 * i, 20 + 15 * i] as Stretch }),
  }));
  await play({ id: "launch", people: [host, ...audience], uplink: [70, 78] });
  const agent = await signedIn(t);
  await agent.ask("room launch");
  await agent.page.getByRole("link", { name: "how the event went" }).click();
  await shows(
    agent.region("Summary"),
    "Final",
    /People\s*61/,
    /People hit\s*60/,
    /Time watched\s*100 min/,
    "60 lost picture or speech at once",
  );
  const costs = agent.region("Where the time went").getByRole("listitem");
  await shows(costs.first(), "uplink", /[89] min/);
  await shows(costs.last(), "3 sessions", /3\d s/);
  const byTag = agent.region("By tag");
  await byTag.getByRole("button").click();
  await shows(byTag.getByRole("table").last().getByRole("row").nth(1), "<b>AS64500</b>", "3 of 3");
  await agent.review("summary");
  await agent.reviewNarrow("summary");

  await agent.page.getByLabel("To", { exact: true }).fill(new Date(at(60)).toISOString().slice(0, 16));
  await agent.button("Sum up this time").click();
  await shows(agent.region("Summary"), /People hit\s*3Time/);
});

test("an incident's page sums up who was hit, and its download keeps ids as text", async (t) => {
  const id = '=gala,"1"';
  await play({
    id,
    people: [host, { name: "Eve", id: "=1+1" }, ...crowd(5)],
    uplink: [40, 48],
    relays: ["r-1", "r-2"],
    opensAt: -3600,
  });
  const agent = await signedIn(t);
  await agent
    .region("Incidents")
    .getByRole("listitem")
    .filter({ hasText: id })
    .getByRole("link", { name: "Who was hit" })
    .click();
  const hit = agent.region("Who was hit");
  await shows(hit, "6 people in 1 room");
  await agent.review("incident");
  await agent.reviewNarrow("incident");
  const rows = await agent.download();
  assert.equal(rows.length, 7);
  assert.match(rows[1] ?? "", /^"'=gala,""1""",'=1\+1,[89]\.\d,/);
  await hit.getByRole("link", { name: id }).click();
  await shows(agent.headline(), `Room ${id}`);
});

test("a cohort's fault is shown in a verdict, and in a list that says what it lacks", async (t) => {
  await play({ id: "8800", people: [host, { name: "Anna", outage: [20, 26] }, ...crowd(4)] });
  const agent = await signedIn(t);
  // A cohort takes a fleet of rooms, which would take long to play, so the answers alone are those of one.
  const cohort = { tag: "network", value: "AS3320", affected: 912, compared: 980, rooms: 41, status: "provisional" };
  const incident = {
    ...cohort,
    id: "c-1",
    side: "cohort",
    start: at(20),
    sentence: "912 of 980 on AS3320 lost audio.",
  };
  const gap = { shards: [3], message: "shard 3 is out of reach" };
  await agent.page.route("**/v1/incidents?*partial=true*", (route) =>
    route.fulfill({ json: { incidents: [incident], gap } }),
  );
  await agent.page.route("**/v1/verdict*", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, json: { ...((await response.json()) as object), cohort } });
  });
  await shows(agent.region("How to ask"), "Whose side");
  await agent.page.reload();
  await shows(agent.region("Incidents"), "What is wrong now", "Shard 3 is out of reach.", "AS3320");
  assert.match((await agent.page.getByRole("link", { name: /^Since/ }).getAttribute("href")) ?? "", /incident=c-1/);
  await agent.review("partial-incidents");
  await agent.ask(`Anna, room 8800, around ${around}`);
  await shows(agent.region("Verdict"), "Shared by network AS3320: 912 of 980 were hit, in 41 rooms. Provisional");
  await agent.review("cohort-verdict");
});

test("a summary that is an estimate says so, and marks its figures", async (t) => {
  await play({ id: "rough", people: [host, ...crowd(6)], uplink: [40, 48] });
  const agent = await signedIn(t);
  await agent.page.route("**/summary*", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, json: { ...((await response.json()) as object), estimated: true } });
  });
  await agent.page.goto(`${cluster.url}/#summary=rough`);
  await shows(agent.region("Summary"), "are estimates", /People\s*7/, /People hit\s*≈6/, /Time lost\s*≈/);
  await shows(agent.region("Where the time went").getByRole("listitem").first(), "≈");
});

// This comes last, as a session that owes reports holds up the incidents of every room.
test("a summary says that it is provisional while reports are owed", async (t) => {
  await new Room(cluster, { id: "live", people: [host, { name: "Lee Late", withheld: [30, 100] }] }).play();
  const agent = await signedIn(t);
  await shows(agent.region("How to ask"), "Whose side");
  await agent.page.goto(`${cluster.url}/#summary=live`);
  await shows(agent.region("Summary"), "Provisional", "can still come");
});
