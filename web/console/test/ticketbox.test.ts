// The ticket box loses nothing that the agent has typed, and asks no more than was meant.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Agent, office, shows } from "./rig/agent";
import { around, crowd, Room } from "./rig/room";

const { cluster, signedIn } = office();
const people = [{ name: "Hal Host" }, { name: "Ines Duarte" }, ...crowd(2)];
const boxOf = (agent: Agent) => agent.page.getByLabel("Ticket", { exact: true });

test("a ticket that is being typed outlasts the end of a sign-in, and not a sign-out", async (t) => {
  const agent = await signedIn(t);
  await boxOf(agent).fill("Ines, room 31, aro");
  await agent.page.context().clearCookies();
  await shows(agent.page.locator("main"), "Your sign-in has ended");
  await agent.signIn(cluster.manifest.agent_key);
  assert.equal(await boxOf(agent).inputValue(), "Ines, room 31, aro");

  await agent.button("Sign out").click();
  await agent.signIn(cluster.manifest.agent_key);
  assert.equal(await boxOf(agent).inputValue(), "");
});

test("the agent is told when a new text has cost the time of writing", async (t) => {
  const agent = await signedIn(t);
  await boxOf(agent).fill("Hello,\nmy video froze yesterday.\nInes Duarte");
  await agent.page.getByLabel("Written").fill("2026-01-05T10:00");
  await boxOf(agent).fill("Dear support,\nit is somebody else's ticket now.");
  await shows(agent.page.getByRole("search"), "counts from now");
  await agent.review("written-dropped");
});

test("typing a zone's name asks once", async (t) => {
  await new Room(cluster, { id: "32", people }).play();
  const agent = await signedIn(t);
  await agent.ask(`Ines, room 32, around ${around} UTC`);
  await shows(agent.region("Verdict"), "Ines Duarte");
  const zones = new Set<string>();
  agent.page.on("request", (request) => {
    if (request.url().endsWith("/v1/verdict")) zones.add((request.postDataJSON() as { tz: string }).tz);
  });
  // The page's own timers stand still, so a slow machine cannot put a pause between two keys.
  await agent.page.clock.install();
  await agent.page.clock.pauseAt(Date.now() + 60_000);
  for (const zone of ["Europe/Amsterdam", "Europe/Belgrade", "Europe/Berlin"]) {
    await agent.page.getByLabel("Time zone of the ticket").selectOption(zone);
    await agent.page.clock.runFor(200);
  }
  await agent.page.clock.resume();
  await agent.page.waitForURL(/Berlin/);
  await shows(agent.region("Verdict"), "Ines Duarte");
  assert.deepEqual([...zones], ["Europe/Berlin"]);
});

test("a sign-out at a node that is down ends the sign-in at another node of that host", async (t) => {
  const first = await signedIn(t);
  await shows(first.region("How to ask"), "Whose side");
  await first.page.route("**/auth/session", (route) => route.abort());
  await first.button("Sign out").click();
  await shows(first.page.getByRole("alert"), "stays locked");

  const other = cluster.manifest.nodes[1]?.url ?? assert.fail();
  const second = new Agent(await first.page.context().newPage(), other);
  await second.page.goto(other);
  await shows(second.headline(), "Sign in");
  assert.deepEqual(await first.page.context().cookies(), []);

  // The first tab's node comes back, and must not end the next agent's sign-in.
  await second.signIn(cluster.manifest.agent_key);
  await shows(second.region("How to ask"), "Whose side");
  await first.page.unrouteAll();
  await shows(first.region("How to ask"), "Whose side");
});
