// A support agent at a laptop, in real Chromium.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { delimiter, join } from "node:path";
import { after, before, type TestContext } from "node:test";
import axe from "axe-core";
import { chromium, type Browser, type Locator, type Page } from "playwright-core";
import { Cluster, eventually } from "./cluster";

function findChromium(): string {
  const folders = (process.env.PATH ?? "").split(delimiter);
  const places = ["chromium", "chromium-browser", "google-chrome"].flatMap((name) =>
    folders.map((folder) => join(folder, name)),
  );
  return (
    process.env.CHROMIUM ??
    places.find(existsSync) ??
    assert.fail("Chromium is not on PATH. Install it, or set CHROMIUM.")
  );
}

/** office gives a file's tests one cluster and one browser. Each test gets an agent of its own. */
export function office() {
  const cluster = new Cluster();
  let browser: Browser | undefined;
  before(async () => {
    const args = [
      "--disable-gpu",
      "--disable-quic",
      "--disable-background-networking",
      "--disable-component-update",
      "--disable-sync",
    ];
    await cluster.start();
    browser = await chromium.launch({ executablePath: findChromium(), args });
  });
  after(async () => {
    await browser?.close();
    await cluster.stop();
  });

  const visitor = async (t: TestContext, url = cluster.url) => {
    assert(browser);
    const context = await browser.newContext({
      viewport: { width: 1366, height: 768 },
      timezoneId: "UTC",
      permissions: ["clipboard-read", "clipboard-write"],
    });
    context.setDefaultTimeout(60_000);
    const agent = new Agent(await context.newPage(), url);
    t.after(async () => {
      await context.close();
      assert.deepEqual(agent.mishaps, []);
    });
    await agent.page.goto(url);
    return agent;
  };
  const signedIn = async (t: TestContext, url?: string) => {
    const agent = await visitor(t, url);
    await agent.signIn(cluster.manifest.agent_key);
    return agent;
  };
  return { cluster, visitor, signedIn };
}

export class Agent {
  /** Uncaught errors, breaches of the content security policy, dialogs, and requests to other hosts. */
  readonly mishaps: string[] = [];

  constructor(
    readonly page: Page,
    home: string,
  ) {
    page.on("pageerror", (error) => this.mishaps.push(error.message));
    page.on("dialog", (dialog) => {
      this.mishaps.push(`a dialog: ${dialog.message()}`);
      void dialog.dismiss();
    });
    page.on("console", (message) => {
      // Chromium logs each refusal too, and those are the page's to show.
      if (message.type() === "error" && !message.text().startsWith("Failed to load resource"))
        this.mishaps.push(message.text());
    });
    page.on("request", (request) => {
      if (!request.isNavigationRequest() && new URL(request.url()).origin !== new URL(home).origin)
        this.mishaps.push(request.url());
    });
  }

  async signIn(key: string) {
    await this.page.getByLabel("agent key").fill(key);
    await this.page.keyboard.press("Enter");
  }

  async ask(ticket: string) {
    await this.page.getByLabel("Ticket", { exact: true }).fill(ticket);
    await this.page.keyboard.press("Enter");
  }

  region = (name: string) => this.page.getByRole("region", { name, exact: true });
  button = (name: string) => this.page.getByRole("button", { name, exact: true });
  headline = () => this.page.getByRole("heading", { level: 1 });
  clipboard = () => this.page.evaluate(() => navigator.clipboard.readText());
  /** row is one row of the timeline. */
  row = (label: string) => this.page.locator(".strip", { has: this.page.getByTitle(label, { exact: true }) });

  /** makeLink presses a button that makes a link. The page leaves it to the agent to try again if the cluster is busy. */
  async makeLink(button: string) {
    await this.button(button).click();
    const refused = this.page.locator(".refused", { hasText: "No link was made" });
    for (let tries = 1; ; tries++) {
      await this.button("Copy link").or(refused).first().waitFor();
      if (await this.button("Copy link").isVisible()) return;
      const why = await refused.innerText();
      assert(tries < 10 && /is busy|out of reach/.test(why), why);
      await refused.getByRole("button", { name: "Try now" }).click();
    }
  }

  async download(): Promise<string[]> {
    const [file] = await Promise.all([this.page.waitForEvent("download"), this.button("Download all (CSV)").click()]);
    return (await readFile(await file.path(), "utf8")).trimEnd().split("\n");
  }

  /** review checks the page in light and dark, for accessibility and for overflow. It keeps pictures in $SCREENSHOTS. */
  async review(state: string) {
    const { page } = this;
    await page.evaluate(axe.source);
    for (const colorScheme of ["dark", "light"] as const) {
      await page.emulateMedia({ colorScheme });
      const { violations } = await page.evaluate<axe.AxeResults>(`axe.run({ resultTypes: ["violations"] })`);
      const found = violations.flatMap((violation) => violation.nodes.map((node) => `${violation.id}: ${node.html}`));
      assert.deepEqual(found, [], `${state}, ${colorScheme}`);
      assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), `${state} is too wide`);
      const folder = process.env.SCREENSHOTS;
      if (folder) await page.screenshot({ path: join(folder, `${state}-${colorScheme}.png`), fullPage: true });
    }
  }

  /** reviewNarrow is review on a phone, and on a laptop at twice the zoom. No label may be cut off or cover another. */
  async reviewNarrow(state: string) {
    const { page } = this;
    const wide = page.viewportSize() ?? assert.fail();
    for (const width of [390, 683]) {
      await page.setViewportSize({ width, height: 800 });
      await eventually(async () => {
        const ticks = await page
          .locator(".axis span")
          .evaluateAll((all) => all.map((tick) => tick.getBoundingClientRect().toJSON() as DOMRect));
        const charted = (await page.locator(".axis").count()) > 0;
        assert(!charted || ticks.length >= 2, `${state} has ${ticks.length} times on its axis at ${width} px`);
        assert(
          ticks.every((tick, i) => tick.right <= (ticks[i + 1]?.left ?? width)),
          `${state}'s times overlap at ${width} px`,
        );
      });
      const cramped = await page
        .locator(".part .name, .part .state, .episodes li > :nth-child(2), .strip .value")
        .evaluateAll((all) =>
          all
            .filter((e) => e.scrollWidth > e.clientWidth + 1 || (e.matches("li > *") && e.clientWidth < 300))
            .map((e) => e.textContent),
        );
      assert.deepEqual(cramped, [], `${state} at ${width} px`);
      await this.review(`${state}-${width}`);
    }
    await page.setViewportSize(wide);
  }
}

/** shows waits for a part of the page to hold each text. */
export async function shows(part: Locator, ...texts: (string | RegExp)[]) {
  for (const hasText of texts) {
    try {
      await part.filter({ hasText }).first().waitFor();
    } catch (cause) {
      throw new Error(`no ${String(hasText)} in ${JSON.stringify(await part.allInnerTexts())}`, { cause });
    }
  }
}
