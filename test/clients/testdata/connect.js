const Redis = require("ioredis");
const { createClient, createCluster } = require("redis");

/**
 * Returns a connected client with default options.
 * @param {string} library "ioredis" or "node-redis"
 * @param {string} mode "standalone" or "cluster"
 * @param {string} address
 * @param {boolean} [shardedSubscribers] the option that an ioredis cluster needs for SSUBSCRIBE
 * @returns {Promise<any>}
 */
async function connectClient(library, mode, address, shardedSubscribers = false) {
  const url = `redis://${address}`;
  if (library === "node-redis") {
    return (mode === "cluster" ? createCluster({ rootNodes: [{ url }] }) : createClient({ url })).on("error", () => {}).connect();
  }
  const client = mode === "cluster" ? new Redis.Cluster([url], { shardedSubscribers }) : new Redis(url);
  await client.ping();
  return client;
}

module.exports = { connectClient };
