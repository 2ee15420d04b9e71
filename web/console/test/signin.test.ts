import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import * as http from "node:http";
import { createServer, type AddressInfo } from "node:net";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { OAuth2Server, type MutableToken } from "oauth2-mock-server";
import { Agent, office, shows } from "./rig/agent";
import { eventually } from "./rig/cluster";
import { around, crowd, Room } from "./rig/room";

const { cluster, visitor, signedIn } = office();

async function freeAddress(): Promise<string> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

test("an agent key signs in, and a sign-in that ends keeps the agent's place", async (t) => {
  await new Room(cluster, { id: "1", people: [{ name: "Hal" }, { name: "Anna" }, ...crowd(2)] }).play();
  const agent = await visitor(t);
  await agent.signIn("a guess");
  await shows(agent.page.getByRole("alert"), "This is not a key of this cluster.");
  await agent.signIn(cluster.manifest.backend_key);
  await shows(agent.page.getByRole("alert"), "needs an agent key");
  await agent.review("sign-in");
  await agent.signIn(cluster.manifest.agent_key);
  await shows(agent.region("How to ask"), "Whose side");

  await agent.page.context().clearCookies();
  // The page's own next request may end the sign-in first, and take the box away.
  await agent.page.goto(`${cluster.url}/#q=${encodeURIComponent(`Anna, room 1, around ${around}`)}`);
  await shows(agent.page.getByRole("alert"), "Your sign-in has ended");
  await agent.signIn(cluster.manifest.agent_key);
  await shows(agent.headline(), "No episode");

  await agent.button("Sign out").click();
  await shows(agent.headline(), "Sign in");
  await agent.page.reload();
  await shows(agent.headline(), "Sign in");
  assert.doesNotMatch(agent.page.url() + (await agent.page.content()), /Anna/);
});

test("Sign out signs out in a tab that was opened from a sign-in link, needed or not", async (t) => {
  const link = async () => {
    const { code } = await cluster.call<{ code: string }>("/v1/sign-in-codes", cluster.manifest.agent_key, {});
    return `${cluster.url}/#code=${code}`;
  };
  const agent = await visitor(t, await link());
  const signOut = async () => {
    await agent.button("Sign out").click();
    await shows(agent.headline(), "Sign in");
    await agent.page.waitForLoadState("networkidle");
    await agent.page.reload();
    await shows(agent.headline(), "Sign in");
  };
  await signOut();
  await agent.signIn(cluster.manifest.agent_key);
  await shows(agent.region("How to ask"), "Whose side");
  await agent.page.goto("about:blank");
  await agent.page.goto(await link());
  await signOut();
});

test("Sign out works while the cluster is down, and says what is still owed", async (t) => {
  const agent = await signedIn(t);
  await shows(agent.region("How to ask"), "Whose side");
  await cluster.withoutMajority(async () => {
    await agent.page.route("**/auth/session", (route) =>
      route.request().method() === "GET" ? route.fulfill({ status: 503 }) : route.fallback(),
    );
    await agent.page.reload();
    await agent.button("Sign out").click();
    await shows(agent.headline(), "Sign in");
    await shows(agent.page.getByRole("status"), "signed out in this browser", "not recorded it yet");
    assert.equal(await agent.page.getByRole("alert").count(), 0);
    await agent.review("signed-out");
    const kept = (await agent.page.context().cookies()).map((cookie) => cookie.name);
    assert.deepEqual(kept, ["freezeframe_signed_out"]);
  });
});

/** everything is all that a tab gives away: its page, its box, and the addresses and titles in its history. */
async function everything({ page }: Agent): Promise<string> {
  const browser = await page.context().newCDPSession(page);
  const { entries } = await browser.send("Page.getNavigationHistory");
  await browser.detach();
  const typed = await page.locator("textarea").evaluateAll((all: HTMLTextAreaElement[]) => all.map((box) => box.value));
  return [await page.content(), ...typed, ...entries.flatMap(({ url, title }) => [url, title])].join("\n");
}

test("Sign out clears every tab at once while the page's node is down, and ends the sign-in when it is back", async (t) => {
  await new Room(cluster, { id: "6", people: [{ name: "Hal" }, { name: "Carla" }, ...crowd(2)] }).play();
  const first = await signedIn(t);
  const context = first.page.context();
  await first.ask(`Carla, room 6, around ${around}`);
  await shows(first.headline(), "Carla");
  const second = new Agent(await context.newPage(), cluster.url);
  await second.page.goto(first.page.url());
  await shows(second.headline(), "Carla");

  await context.route("**/auth/session", (route) =>
    route.request().method() === "GET" ? route.fallback() : route.abort(),
  );
  await first.button("Sign out").click();
  for (const tab of [first, second]) {
    await shows(tab.headline(), "Signing out");
    await eventually(async () => assert.doesNotMatch(await everything(tab), /Carla|u-1/));
  }
  await shows(first.page.getByRole("alert"), "cannot be reached", "stays locked");
  await first.reviewNarrow("signing-out");
  await second.page.close();

  // The cookie still holds, and must not let the next agent in. It is ended even if nobody looks at the tab.
  await first.page.reload();
  await shows(first.page.getByRole("alert"), "stays locked");
  assert((await context.cookies()).some(({ name }) => name === "freezeframe_console"));
  await first.page.evaluate(`Object.defineProperty(document, "hidden", { value: true }) && undefined`);
  await context.unrouteAll();
  await shows(first.headline(), "Sign in");
  assert.deepEqual(await context.cookies(), []);
});

test("after Sign out, no entry of the history leads the next agent to a ticket", async (t) => {
  await new Room(cluster, { id: "7", people: [{ name: "Hal" }, { name: "Dora" }, ...crowd(2)] }).play();
  const agent = await signedIn(t);
  const { page } = agent;
  const ask = async (name: string) => {
    await agent.ask(`${name}, room 7, around ${around}`);
    await shows(agent.headline(), name);
  };
  // The visit elsewhere puts the first ticket beyond the reach of the page that signs out.
  await ask("Dora");
  await page.goto(`${cluster.url}/licenses.txt`);
  await page.goto(cluster.url);
  await ask("Guest 0");
  await ask("Guest 1");
  await page.goBack();
  await agent.button("Sign out").click();
  await shows(agent.headline(), "Sign in");
  await eventually(async () => assert.doesNotMatch(await everything(agent), /Guest/));

  await agent.signIn(cluster.manifest.agent_key);
  await shows(agent.region("How to ask"), "Whose side");
  await Promise.all([
    page.waitForEvent("load"),
    page.evaluate(`void navigation.traverseTo(navigation.entries()[1].key)`),
  ]);
  await shows(agent.region("How to ask"), "Whose side");
  await eventually(async () => assert.doesNotMatch(await everything(agent), /Dora|Guest/));
});

test("a second tab follows the first as it signs out and in", async (t) => {
  await new Room(cluster, { id: "4", people: [{ name: "Hal" }, { name: "Berit" }, ...crowd(2)] }).play();
  const first = await signedIn(t);
  await shows(first.region("How to ask"), "Whose side");
  const second = new Agent(await first.page.context().newPage(), cluster.url);
  await second.page.goto(cluster.url);
  await second.ask(`Berit, room 4, around ${around}`);
  await shows(second.headline(), "Berit");

  await first.button("Sign out").click();
  await shows(second.headline(), "Sign in");
  assert.doesNotMatch(second.page.url() + (await second.page.title()) + (await second.page.content()), /Berit/);
  await first.signIn(cluster.manifest.agent_key);
  await shows(second.region("How to ask"), "Whose side");
  assert.deepEqual(second.mishaps, []);
});

test("the console works under a path prefix behind a proxy", async (t) => {
  await new Room(cluster, {
    id: "3",
    people: [{ name: "Hal" }, { name: "Anna" }, ...crowd(4)],
    uplink: [40, 48],
  }).play();
  const prefix = "/tools/freezeframe";
  const strays: string[] = [];
  const proxy = http.createServer((from, to) => {
    const { url = "", method, headers } = from;
    if (!url.startsWith(prefix + "/")) return void to.writeHead(404, String(strays.push(url))).end();
    const forward = http.request(cluster.url + url.slice(prefix.length), { method, headers }, (answer) =>
      answer.pipe(to.writeHead(answer.statusCode ?? 502, answer.headers)),
    );
    from.pipe(forward.on("error", () => to.destroy()));
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => proxy.close().closeAllConnections());
  const home = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}${prefix}/`;

  const agent = await signedIn(t, home);
  await agent.ask(`Anna, room 3, around ${around}`);
  await shows(agent.row("Everyone"), "5 of 5 hit");
  assert.equal((await agent.download()).length, 7);
  await agent.makeLink("Link for the customer");
  await shows(agent.region("Link for the customer"), `${home}#view=`);
  await agent.button("Sign out").click();
  await shows(agent.headline(), "Sign in");
  assert.equal(agent.page.url(), home);
  assert.deepEqual(strays, []);
});

/** withProvider starts an edge whose agents sign in at a provider, as the address that email gives. */
async function withProvider(t: TestContext, email: () => string) {
  const provider = new OAuth2Server();
  await provider.issuer.keys.generate("RS256");
  // Its login page makes the way back begin at another site, as a real provider's does.
  const front = http.createServer((from, to) => {
    const { url = "" } = from;
    if (!url.startsWith("/authorize") || url.endsWith("&known")) provider.service.requestHandler(from, to);
    else
      to.writeHead(200, { "Content-Type": "text/html" }).end(
        `<link rel="icon" href="data:,"><a href="${url}&known">Log in</a>`,
      );
  });
  await once(front.listen(0, "127.0.0.1"), "listening");
  t.after(() => front.close().closeAllConnections());
  provider.issuer.url = `http://localhost:${(front.address() as AddressInfo).port}`;
  provider.service.on("beforeTokenSigning", (token: MutableToken) =>
    Object.assign(token.payload, { email: email(), email_verified: true }),
  );

  const [address, audit] = [await freeAddress(), join(cluster.dir, `audit-${crypto.randomUUID()}.jsonl`)];
  const flags = {
    listen: address,
    "public-url": `http://${address}`,
    keys: join(cluster.dir, "keys.edge.json"),
    peers: cluster.manifest.nodes.map((node) => node.peer).join(),
    "audit-log": audit,
    "log-level": "error",
    "oidc-issuer": provider.issuer.url,
    "oidc-client-id": "console",
    "oidc-domains": "brightwell.example",
  };
  cluster.run("edge", ...Object.entries(flags).map(([name, value]) => `--${name}=${value}`));
  await eventually(async () => assert((await fetch(`http://${address}/readyz`)).ok));
  return { address, audit };
}

const toProvider = (agent: Agent) => agent.page.getByRole("button", { name: "work account" }).click();
const logIn = (agent: Agent) => agent.page.getByRole("link", { name: "Log in" }).click();

test("OpenID Connect lets in an agent, brings them back to their link, and names them in the audit log", async (t) => {
  await new Room(cluster, { id: "2", people: [{ name: "Hal" }, { name: "Anna" }, ...crowd(2)] }).play();
  let email = "eve@elsewhere.example";
  const { address, audit } = await withProvider(t, () => email);
  const link = `http://${address}/#q=Anna+room+2+${around}`;
  const stranger = await visitor(t, link);
  await toProvider(stranger);
  await logIn(stranger);
  await shows(stranger.page.getByRole("alert"), "not on the list of support agents");
  await stranger.review("oidc");

  email = "kim@brightwell.example";
  const kim = await visitor(t, link);
  await toProvider(kim);
  await logIn(kim);
  await shows(kim.headline(), "No episode: Anna");
  await shows(kim.page.getByRole("banner"), email);
  assert.match(
    await readFile(audit, "utf8"),
    /"who":"oidc:kim@brightwell.example".*"action":"ask_in_body","room":"2","participant":"u-1"/,
  );
});

test("tabs sign in by OpenID Connect side by side, and no request's address holds their tickets", async (t) => {
  // Her id is her own, since a mail is asked back if its writer had a fault in another room then.
  await new Room(cluster, {
    id: "5",
    people: [{ name: "Hal" }, { name: "Anna", id: "u-anna" }, { name: "Berit" }],
  }).play();
  const { address } = await withProvider(t, () => "kim@brightwell.example");
  const home = `http://${address}/`;
  const mail = `Hello,\nmy video in room 5 froze at ${around}.\n${"Please help. ".repeat(900)}\n\nThanks,\nAnna`;
  const link = (q: string) => `${home}#q=${encodeURIComponent(q)}`;
  const first = await visitor(t, link(mail));
  const tab = async () => {
    const agent = new Agent(await first.page.context().newPage(), home);
    await agent.page.goto(link(`Berit, room 5, around ${around}`));
    await shows(agent.headline(), "Sign in");
    return agent;
  };
  const [second, waiting] = [await tab(), await tab()];
  const asked: string[] = [];
  first.page.context().on("request", (request) => asked.push(request.url()));

  await toProvider(first);
  await toProvider(second);
  await second.page.getByRole("link", { name: "Log in" }).waitFor();
  await second.page.goBack();
  await second.page.goForward();
  await logIn(first);
  await shows(first.headline(), "No episode: Anna");
  await shows(waiting.headline(), "No episode: Berit");
  await logIn(second);
  await shows(second.headline(), "No episode: Berit");
  assert.doesNotMatch(asked.join(), /Anna|Berit/);
});

test("the demo's link opens signed in, once, with tickets to try", async (t) => {
  let printed = "";
  cluster.run("demo").stdout?.on("data", (chunk) => (printed += String(chunk)));
  const link = await eventually(() =>
    Promise.resolve(/http\S+#code=\S+(?=\n)/.exec(printed)?.[0] ?? assert.fail(printed)),
  );
  const agent = await visitor(t, link);
  await shows(agent.page.locator("main"), "Tickets to try");
  assert.doesNotMatch(agent.page.url(), /code/);
  await agent.review("home");
  await agent.page.getByRole("link", { name: "room 4410" }).first().click();
  await shows(agent.page.locator(".part.faulty"), "Relay sin-1");
  await shows(agent.page.locator(".moment"), "lost picture or sound");
  await agent.review("relay");

  const second = await visitor(t, new URL(link).origin);
  await shows(second.headline(), "Sign in");
  await second.page.evaluate((url) => location.assign(url), link);
  await shows(second.page.getByRole("alert"), "was used already");
});
