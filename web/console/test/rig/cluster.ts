// A real cluster of the freezeframe binary, reached only through its public routes.

import { spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const binary = join(import.meta.dirname, "../../node_modules/.cache/freezeframe");
const patienceMs = 60_000;

interface Manifest {
  backend_key: string;
  agent_key: string;
  nodes: { url: string; peer: string; pid: number }[];
}

/** eventually repeats an attempt until it does not throw. */
export async function eventually<T>(attempt: () => Promise<T>): Promise<T> {
  const deadline = Date.now() + patienceMs;
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
    await sleep(100);
  }
}

export class Cluster {
  url = "";
  manifest: Manifest = { backend_key: "", agent_key: "", nodes: [] };
  dir = "";
  private readonly children: ChildProcess[] = [];

  async start() {
    this.dir = await mkdtemp(join(tmpdir(), "freezeframe-console-"));
    this.run("up", "--data", this.dir, "--port=0", "--lane-size=512");
    await eventually(async () => {
      this.manifest = JSON.parse(await readFile(join(this.dir, "cluster.json"), "utf8")) as Manifest;
      this.url = this.manifest.nodes[0]?.url ?? "";
      await this.call("/readyz", "");
    });
  }

  /** run starts a process that lasts until stop. */
  run(...args: string[]): ChildProcess {
    const child = spawn(binary, args, {
      stdio: ["ignore", "pipe", "inherit"],
      // These keep the demo's files in the test's directory, and the cluster from becoming the user's default one.
      env: { ...process.env, XDG_CACHE_HOME: this.dir, TMPDIR: this.dir },
    });
    child.stdout.resume();
    this.children.push(child);
    return child;
  }

  async stop() {
    for (const child of this.children.reverse()) {
      if (child.kill()) await once(child, "exit");
    }
    await rm(this.dir, { recursive: true, force: true });
  }

  /** call retries passing refusals, as any client must. With a body, it posts. */
  async call<T>(path: string, key: string, body?: unknown): Promise<T> {
    const response = await eventually(async () => {
      const init = body === undefined ? {} : { method: "POST", body: JSON.stringify(body) };
      const answer = await fetch(new URL(path, this.url), { ...init, headers: { Authorization: `Bearer ${key}` } });
      if (answer.status === 429 || answer.status === 503) throw new Error(await answer.text());
      return answer;
    });
    const text = await response.text();
    if (!response.ok) throw new Error(`${path}: ${text}`);
    return (text.startsWith("{") ? JSON.parse(text) : text) as T;
  }

  /** withoutMajority pauses all nodes but the one that serves the page. */
  async withoutMajority(during: () => Promise<void>) {
    const signal = (name: string) => this.manifest.nodes.slice(1).forEach((node) => process.kill(node.pid, name));
    signal("SIGSTOP");
    try {
      await during();
    } finally {
      signal("SIGCONT");
    }
  }
}
