import { defineConfig } from "vite";

const node = process.env.FREEZEFRAME_URL ?? "http://127.0.0.1:7400";

export default defineConfig({
  // A proxy may serve the console under any path.
  base: "./",
  build: {
    outDir: "../../internal/server/console/assets",
    emptyOutDir: true,
    modulePreload: false,
    license: { fileName: "licenses.txt" },
    // Names hold no hash, so that during an upgrade any node can serve the files that another's page asks for.
    rolldownOptions: { output: { entryFileNames: "console.js", assetFileNames: "console[extname]" } },
  },
  server: { proxy: { "/v1": { target: node }, "/auth": { target: node } } },
});
