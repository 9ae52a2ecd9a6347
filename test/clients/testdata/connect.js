const Redis = require("ioredis");
const { createClient, createCluster } = require("redis");

/**
 * Returns a connected client with default options.
 * @param {string} library "ioredis" or "node-redis"
 * @param {string} mode "standalone" or "cluster"
 * @param {string} address
 * @returns {Promise<any>}
 */
async function connectClient(library, mode, address) {
  const url = `redis://${address}`;
  if (library === "node-redis") {
    return (mode === "cluster" ? createCluster({ rootNodes: [{ url }] }) : createClient({ url })).connect();
  }
  const client = mode === "cluster" ? new Redis.Cluster([url]) : new Redis(url);
  await client.ping();
  return client;
}

module.exports = { connectClient };
