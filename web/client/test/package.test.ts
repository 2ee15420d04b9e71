import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { gzipSync } from "node:zlib";

const MAX_GZIPPED_BYTES = 14 << 10;

const APP = `
import { Session, type Problem } from "@freezeframe/client";
const session = new Session({ urls: [], token: "", onError: (problem: Problem) => console.log(problem.code) });
console.log((await session.close()).made);
`;

const ENTRIES = `
import { Session } from "@freezeframe/client";
import { watch as room } from "@freezeframe/client/livekit";
import { watch as device } from "@freezeframe/client/mediasoup";
console.log(typeof Session, typeof room, typeof device);
`;

test("the tarball installs alone, type-checks, runs, and is small", (t) => {
  const source = fileURLToPath(new URL("..", import.meta.url));
  const app = mkdtempSync(join(tmpdir(), "freezeframe-client-"));
  t.after(() => rmSync(app, { recursive: true }));
  const run = (cwd: string, program: string, ...args: string[]) =>
    execFileSync(program, args, { cwd, encoding: "utf8", timeout: 300_000 });

  run(source, "npm", "pack", "--silent", "--pack-destination", app);
  const tarballs = readdirSync(app).map((name) => `./${name}`);
  writeFileSync(join(app, "package.json"), `{"type": "module"}`);
  run(app, "npm", "install", "--offline", "--no-audit", "--silent", ...tarballs);
  assert.deepEqual(readdirSync(join(app, "node_modules")).sort(), [".package-lock.json", "@freezeframe"]);

  writeFileSync(join(app, "app.ts"), APP);
  run(app, join(source, "node_modules/.bin/tsc"), "--strict", "--module", "nodenext", "app.ts");
  assert.equal(run(app, process.execPath, "app.js").replace(/\s+/g, " "), "app 0 ");

  writeFileSync(join(app, "entries.js"), ENTRIES);
  assert.equal(run(app, process.execPath, "entries.js"), "function function function\n");

  const size = gzipSync(readFileSync(join(app, "node_modules/@freezeframe/client/dist/index.js"))).length;
  t.diagnostic(`${size} bytes gzipped`);
  assert.ok(size < MAX_GZIPPED_BYTES);

  // From a git URL, npm installs the files that the repository's own package.json lists. Its download is left out here.
  const [root, installed] = [join(source, "../.."), join(app, "node_modules/@freezeframe/client")];
  const { files } = JSON.parse(readFileSync(join(root, "package.json"), "utf8")) as { files: string[] };
  rmSync(installed, { recursive: true });
  for (const file of ["package.json", ...files]) cpSync(join(root, file), join(installed, file), { recursive: true });
  run(app, join(source, "node_modules/.bin/tsc"), "--strict", "--module", "nodenext", "app.ts");
  assert.equal(run(app, process.execPath, "entries.js"), "function function function\n");
});
