// A SOCKS5 proxy, with which a test takes one device offline.

import { once } from "node:events";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** Returns the next `length` bytes of `socket`. */
async function readBytes(socket, length) {
  for (;;) {
    const bytes = socket.read(length);
    if (bytes) return bytes;
    await once(socket, "readable");
  }
}

function createGate() {
  let resolve;
  return { promise: new Promise((resolveGate) => (resolve = resolveGate)), resolve };
}

/** Answers the handshake for an IPv4 address of the local network, and forwards the rest. */
async function serveClient(socket) {
  await readBytes(socket, (await readBytes(socket, 2))[1]);
  socket.write(Buffer.from([5, 0]));
  const request = await readBytes(socket, 10);
  const target = net.connect(request.readUInt16BE(8), request.subarray(4, 8).join("."));
  target.on("error", () => socket.destroy());
  socket.on("close", () => target.destroy());
  await once(target, "connect");
  socket.write(Buffer.from([5, 0, 0, 1, 0, 0, 0, 0, 0, 0]));
  socket.pipe(target).pipe(socket);
}

/**
 * While the proxy is offline, it accepts connections and answers none. While it is paused, it answers them later.
 * @param {import("node:test").TestContext} test
 */
export async function startProxy(test, isOnline, connectionDelayMs = 0) {
  const sockets = new Set();
  let pause;
  const server = net.createServer(async (socket) => {
    sockets.add(socket.on("error", () => {}));
    await Promise.all([pause?.promise, sleep(connectionDelayMs)]);
    if (isOnline) serveClient(socket).catch(() => socket.destroy());
  });
  const setPaused = (isPaused) => {
    pause?.resolve();
    pause = isPaused ? createGate() : undefined;
  };
  const waitForConnection = () => sockets.size > 0 || once(server, "connection");
  const setOnline = (value) => {
    isOnline = value;
    for (const socket of sockets) socket.destroy();
    sockets.clear();
  };
  await once(server.listen(0, "127.0.0.1"), "listening");
  test.after(() => {
    server.close();
    setOnline(false);
  });
  return { address: `127.0.0.1:${server.address().port}`, setOnline, setPaused, waitForConnection };
}
