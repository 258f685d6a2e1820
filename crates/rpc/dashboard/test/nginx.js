// nginx as a reverse proxy on loopback. NGINX overrides its path.

/** @import { TestContext } from "node:test" */
/** @import { AddressInfo } from "node:net" */
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { waitUntil } from "./devnet.js";

/**
 * Returns the port of a proxy for `upstreamUrl`, which stops when the test ends.
 * @param {TestContext} context
 * @param {string} upstreamUrl
 * @param {string} directives Further directives of the `location` block.
 */
export async function startNginx(context, upstreamUrl, directives) {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = /** @type {AddressInfo} */ (server.address());
  await once(server.close(), "close");

  const directory = mkdtempSync(join(tmpdir(), "coreguard-nginx-"));
  const tempPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (name) => `${name}_temp_path .;`,
  );
  writeFileSync(
    join(directory, "nginx.conf"),
    `daemon off; master_process off; pid pid; error_log stderr crit; events {}
     http { access_log off; ${tempPaths.join(" ")}
       server { listen 127.0.0.1:${port}; location / { proxy_pass ${upstreamUrl}; ${directives} } } }`,
  );
  const args = ["-p", directory, "-c", "nginx.conf", "-e", "stderr"];
  const child = spawn(process.env.NGINX ?? "/usr/sbin/nginx", args, {
    stdio: ["ignore", "ignore", "inherit"],
  });
  const exit = once(child, "exit");
  context.after(async () => {
    child.kill();
    await exit;
    rmSync(directory, { recursive: true });
  });
  // nginx writes the file once it listens.
  await waitUntil(async () => {
    assert.equal(child.exitCode, null, "nginx has exited");
    return existsSync(join(directory, "pid"));
  });
  return port;
}
