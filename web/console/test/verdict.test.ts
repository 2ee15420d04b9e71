import assert from "node:assert/strict";
import { test } from "node:test";
import { office, shows } from "./rig/agent";
import { anyDay, around, at, crowd, Room, timeOfDay, type Script } from "./rig/room";

const { cluster, signedIn } = office();
const play = (script: Script) => new Room(cluster, script).play();
const host = { name: "Hal Host" };

test("a ticket gets its sentence, its reading, the faulty part and a reply", async (t) => {
  await (
    await play({ id: "7731", people: [host, { name: "Anna Kowalska" }, ...crowd(10)], uplink: [40, 48] })
  ).settled();
  const agent = await signedIn(t);
  const { page } = agent;
  await agent.ask(`anna 7731 ${around}`);
  await shows(agent.headline(), /^Host's uplink: 11 of 11 viewers/);
  await shows(
    agent.region("Verdict"),
    "Final",
    "The sender's connection",
    "Anna Kowalska u-1",
    "UTC",
    "All 1,200 reports",
  );
  await shows(page.locator(".part.faulty"), "Hal Host");
  assert.equal(await page.locator(".part.faulty").count(), 1);
  await shows(page.locator(".reasons"), "Our relays", "The viewer");
  await shows(agent.region("Shared episodes"), "Host's uplink", "This verdict");
  await agent.review("final");

  await agent.button("Copy reply").click();
  await shows(page.getByRole("status"), "Copied");
  const reply = await agent.clipboard();
  assert.equal(reply, await page.locator("blockquote").innerText());
  assert.doesNotMatch(reply, /Guest|u-\d/);

  await t.test("and the same after a reload, and after going back", async () => {
    await page.reload();
    await shows(agent.headline(), "Host's uplink");
    await agent.ask(`anna, room 1, ${around}`);
    await shows(agent.headline(), "No such room");
    await agent.review("unknown-room");
    await page.goBack();
    await shows(agent.headline(), "Host's uplink");
    assert.equal(await page.getByLabel("Ticket", { exact: true }).inputValue(), `anna 7731 ${around}`);
  });

  await t.test("with all its times in the ticket's zone", async () => {
    const inIndia = timeOfDay(5.5 * 3600).slice(0, 5);
    await agent.ask(`anna 7731 ${inIndia} +05:30`);
    await shows(agent.region("Verdict"), "UTC+05:30", new RegExp(`from ${anyDay}${inIndia}:`));
    await agent.ask(`anna 7731 ${inIndia}`);
    await shows(page.getByRole("alert"), "was not in room 7731");
    await page.getByLabel("Time zone").selectOption("Asia/Colombo");
    await shows(agent.region("Verdict"), "Asia/Colombo", new RegExp(`from ${anyDay}${inIndia}:`));
  });
});

test("two Annas give a choice, and a near miss gives suggestions", async (t) => {
  await play({
    id: "2208",
    people: [host, { name: "Anna Weber", outage: [30, 36] }, { name: "Anna Silva" }, ...crowd(6)],
  });
  const agent = await signedIn(t);
  const choices = agent.page.locator(".choices a");
  await agent.ask(`Anna, room 2208, around ${around}`);
  await shows(agent.headline(), "Which person do you mean?");
  assert.deepEqual(await choices.locator(".name").allInnerTexts(), ["Anna Silva", "Anna Weber"]);
  await agent.review("choice");
  await choices.last().click();
  await shows(agent.headline(), "Anna Weber's downlink");
  await shows(agent.page.locator(".part.faulty"), "Anna Weber");

  await agent.ask(`Anna Sylva, room 2208, around ${around}`);
  await shows(agent.headline(), "Did you mean");
  await choices.filter({ hasText: "Anna Silva" }).click();
  await shows(agent.headline(), "No episode");
  await agent.review("none");
});

test("a pasted mail is read as of its writing, and what it leaves open is offered", async (t) => {
  await play({
    id: "6060",
    people: [host, { name: "Ines Duarte", outage: [30, 36] }, { name: "Grace Okafor" }, ...crowd(4)],
  });
  const agent = await signedIn(t);
  const choices = agent.page.locator(".choices a");
  const mail = (when: string, signature: string) =>
    `Hello,\n\nthe video in room 6060 froze ${when}, and I missed what Grace said.\n\nThanks,\n${signature}`;
  await agent.ask(mail(`at ${around}`, "Ines Duarte"));
  await shows(agent.headline(), "Ines Duarte's downlink");

  await agent.ask(mail("near the end", "Ines Duarte"));
  await shows(agent.headline(), "Which time do you mean?");
  await agent.review("which-time");
  await choices.first().click();
  await shows(agent.headline(), "Ines Duarte's downlink");

  // The time does not move while the agent chooses the person.
  await agent.page.getByLabel("Ticket", { exact: true }).fill(mail("5 minutes ago", "Nessa"));
  await agent.page.getByLabel("Written").fill(new Date(at(300)).toISOString().slice(0, 16));
  await agent.button("Get verdict").click();
  await choices.filter({ hasText: "Ines Duarte" }).click();
  await shows(agent.region("Verdict"), "Ines Duarte's downlink", `${timeOfDay(-120).slice(0, 5)} to`);
  await agent.ask("Guest, room 6060, 20 minutes ago");
  assert.match((await choices.first().getAttribute("href")) ?? "", /&at=\d{13}/);
});

test("a provisional verdict says who it waits for and updates itself, but its permanent link does not", async (t) => {
  const room = await play({
    id: "9021",
    people: [host, { name: "Pavel Marek", outage: [50, 58], withheld: [49, 100] }, ...crowd(6)],
  });
  const agent = await signedIn(t);
  await agent.ask(`Pavel, room 9021, around ${around}`);
  await shows(agent.region("Verdict"), "Provisional", "Waiting for reports from Pavel Marek.", "749 of 880 reports");
  await agent.review("provisional");

  const live = agent.page.url();
  await agent.makeLink("Make a permanent link");
  await agent.button("Copy link").click();
  await shows(agent.page.getByRole("status"), "Copied");
  const [link, asIssued] = [await agent.clipboard(), await agent.region("Verdict").innerText()];

  await agent.page.goto(live);
  await shows(agent.region("Verdict"), "This page updates itself");
  await room.deliver(1);
  await shows(agent.region("Verdict"), /^Final/, "Pavel Marek's downlink");

  const colleague = await signedIn(t, link);
  await shows(colleague.region("Permanent link"), "as issued on");
  assert.equal(await colleague.region("Verdict").innerText(), asIssued);
  await colleague.review("issued");
  await colleague.page.getByRole("link", { name: "See the current verdict" }).click();
  await shows(colleague.headline(), "Pavel Marek's downlink");
});

test("a provisional verdict is followed with wait, and no faster at a server that ignores it", async (t) => {
  const room = await play({
    id: "9022",
    people: [host, { name: "Ida Holm", outage: [50, 58], withheld: [49, 100] }, ...crowd(2)],
  });
  // Her missing reports would keep provisional every later test's verdict that reads other rooms.
  t.after(() => room.deliver(1));
  const agent = await signedIn(t);
  const asked: { at: number; params: URLSearchParams }[] = [];
  await agent.page.route("**/rooms/9022/verdict?*", async (route) => {
    const url = new URL(route.request().url());
    asked.push({ at: performance.now(), params: new URLSearchParams(url.search) });
    url.searchParams.delete("wait");
    await route.continue({ url: url.href });
  });
  const began = performance.now();
  await agent.ask(`Ida, room 9022, around ${around}`);
  while (asked.length < 2) await agent.page.waitForResponse("**/rooms/9022/verdict?*");
  asked.forEach(({ at, params }, earlier) => {
    assert.equal(params.get("wait"), "10000");
    assert.match(params.get("since") ?? "", /^[0-9a-f]{32}$/);
    assert.ok(at - began >= 1900 * (earlier + 1), `request ${earlier + 1} came after ${at - began} ms`);
  });
});

test("a revised verdict says how many reports came late, and shows the one that it overturns", async (t) => {
  const room = await play({
    id: "3003",
    people: [host, { name: "Mei Lin", outage: [50, 58], withheld: [45, 65], givesUp: true }, ...crowd(6)],
  });
  await room.settled();
  const agent = await signedIn(t);
  await agent.ask(`Mei, room 3003, around ${around}`);
  await shows(agent.region("Verdict"), /^Final/);
  const earlier = await agent.headline().innerText();
  await room.deliver(1);
  await agent.ask(`Mei, room 3003, around ${around}`);
  await shows(agent.region("Verdict"), /^Revised/, "Mei Lin's downlink", "20 reports came late,");
  assert.equal(await agent.page.locator("q").textContent(), earlier);
  await agent.review("revised");
});

test("hostile names and ids stay text, and do not break the layout", async (t) => {
  const markup = `<img src=x onerror=alert(1)>`;
  const people = [
    { name: `</h1><script>alert(2)</script>`, id: `"><b>host` },
    { name: markup, id: "a/b?c#d&e=%2F+f", outage: [70, 72] as [number, number] },
    { name: "\u202eevil txet", id: "=cmd|' /C calc'!A0" },
    { name: "W".repeat(256), id: "__proto__" },
    { name: "Z" + "\u0301\u0316".repeat(60), id: "javascript:alert(3)" },
    { name: "محمد الأحمد" },
    { name: "田中 太郎" },
    { name: "" },
  ];
  const room = await play({ id: "<i>a/b#?%", people, uplink: [40, 48], relays: ["<u>relay", "R".repeat(128)] });
  await room.settled();
  const agent = await signedIn(t);
  const { page } = agent;
  await agent.ask(`田中太郎, room "<i>a/b#?%", around ${around}`);
  await shows(page.locator(".part.faulty"), people[0]?.name ?? "");
  await shows(agent.region("Witnesses"), markup, "W".repeat(256), "محمد الأحمد");
  assert.doesNotMatch(await page.locator("main").innerText(), /\u202e/);
  assert((await agent.download()).includes("s-2,'=cmd|' /C calc'!A0,true,true,viewer,<u>relay,final"));

  await agent.region("Witnesses").getByRole("button", { name: markup }).click();
  await shows(agent.row(markup), "lost 1 s");
  await page.getByRole("link", { name: "Their verdict" }).click();
  await shows(page.locator(".reading"), markup, "a/b?c#d&e=%2F+f", "<i>a/b#?%");
  await shows(agent.region("Witnesses"), "محمد الأحمد");
  await shows(page.locator(".moment"), "evil txet");
  await agent.review("hostile");
  assert.equal(await page.locator("main :is(img, script, b, i, u)").count(), 0);
});

test("a refusal shows its reason, and the verdict comes by itself once the cluster is back", async (t) => {
  await play({ id: "5030", people: [host, { name: "Noor Haddad" }, ...crowd(4)], uplink: [40, 48] });
  const agent = await signedIn(t);
  await cluster.withoutMajority(async () => {
    await agent.ask(`Noor, room 5030, around ${around}`);
    await shows(agent.page.locator(".refused"), "Some reports are out of reach", "Trying again");
    await agent.review("refused");
  });
  await shows(agent.headline(), "Host's uplink");
});
