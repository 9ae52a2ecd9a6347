// Socket.IO's Redis Streams adapter with a connection state recovery that works between regions. See docs/guide/frameworks.md.
import { randomUUID } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { deserialize, serialize } from 'node:v8';
import { createAdapter } from '@socket.io/redis-streams-adapter';
import { MessageType } from 'socket.io-adapter';

const EVENT_PACKET_TYPE = 2, RETRY_INTERVAL_MS = 200, REMEMBERED_ENTRY_COUNT = 100_000;
const SOCKET_CHANGE_TYPES = [MessageType.SOCKETS_JOIN, MessageType.SOCKETS_LEAVE, MessageType.DISCONNECT_SOCKETS];

function isRecoverable({ packet, opts }) {
  return packet.type === EVENT_PACKET_TYPE && packet.id === undefined && opts.flags?.volatile === undefined;
}

function isAddressedTo(rooms, { opts }) {
  return (opts.rooms.length === 0 || rooms.some((room) => opts.rooms.includes(room))) && !rooms.some((room) => opts.except.includes(room));
}

async function readLastID(client, streamName) {
  for (; client.status !== 'end'; await sleep(RETRY_INTERVAL_MS)) {
    const entries = await client.xrevrange(streamName, '+', '-', 'COUNT', 1).catch((error) => console.error(`cannot read ${streamName}:`, error));
    if (entries) return entries[0]?.[0] ?? '0-0';
  }
  return '$';
}

/** Returns a function that removes the fields of each repeated entry from a reply of XREAD, so that the library skips it. */
function createRepeatFilter() {
  let recentTokens = new Set(), olderTokens = new Set();
  return (reply) => {
    for (const entry of reply?.[0][1] ?? []) {
      const [fieldName, token] = entry[1].slice(-2);
      if (fieldName !== 'token') continue;
      if (recentTokens.has(token) || olderTokens.has(token)) entry[1] = [];
      else if (recentTokens.add(token).size >= REMEMBERED_ENTRY_COUNT) [olderTokens, recentTokens] = [recentTokens, new Set()];
    }
    return reply;
  };
}

/**
 * Makes the library read from an id that precedes its first XADD. It would read from $, and skip the entries that are added during a reconnect.
 * Also gives each entry a token, because ioredis resends an unanswered XADD after a reconnect.
 */
function wrapClient(client) {
  const startIDs = new Map();
  const getStartID = (streamName) => startIDs.get(streamName) ?? startIDs.set(streamName, readLastID(client, streamName)).get(streamName);
  const overrides = {
    xadd: (words) => getStartID(words[0]).then(() => client.xadd([...words, 'token', randomUUID()])),
    duplicate() {
      const reader = client.duplicate(), xread = reader.xread.bind(reader), removeRepeats = createRepeatFilter();
      reader.xread = async (...words) => xread(...words.slice(0, -1), words.at(-1) === '$' ? await getStartID(words.at(-2)) : words.at(-1)).then(removeRepeats);
      return reader;
    },
  };
  return new Proxy(client, { get: (_, name) => Object.hasOwn(overrides, name) ? overrides[name] : (client[name]?.bind?.(client) ?? client[name]) });
}

/**
 * Emits every broadcast in the stream's order, including the server's own, so a client's offset never passes an entry that it lacks.
 * A recovery replays the last maxLen broadcasts from memory, so none can fall between the replay and the live delivery.
 * @param {import('ioredis').Redis} client
 * @param {object} options those of createAdapter
 */
export function createRecoveryAdapter(client, options = {}) {
  const { maxLen = 10_000, sessionKeyPrefix = 'sio:session:', streamName = 'socket.io', streamCount = 1 } = options;
  if (streamCount !== 1) throw new RangeError(`streamCount is ${streamCount}, expected 1`);
  const createStreamsAdapter = createAdapter(wrapClient(client), options);
  return function (namespace) {
    const adapter = createStreamsAdapter(namespace);
    const library = Object.getPrototypeOf(adapter);
    const history = [], changeOffsets = new WeakMap();

    // These only append to the stream. The library would apply them as soon as XADD replies.
    const appendMessage = async (type, opts, fields, applyLocally) => {
      if (opts.flags?.local) return applyLocally();
      const data = { ...fields, opts: { rooms: [...opts.rooms], except: [...opts.except], flags: opts.flags } };
      await adapter.publishAndReturnOffset({ type, data }).catch((error) => console.error('a broadcast may be lost:', error));
    };
    adapter.broadcast = (packet, opts) => appendMessage(MessageType.BROADCAST, opts, { packet }, () => library.broadcast.call(adapter, packet, opts));
    adapter.addSockets = (opts, rooms) => appendMessage(MessageType.SOCKETS_JOIN, opts, { rooms }, () => library.addSockets.call(adapter, opts, rooms));
    adapter.delSockets = (opts, rooms) => appendMessage(MessageType.SOCKETS_LEAVE, opts, { rooms }, () => library.delSockets.call(adapter, opts, rooms));
    adapter.disconnectSockets = (opts, close) =>
      appendMessage(MessageType.DISCONNECT_SOCKETS, opts, { close }, () => library.disconnectSockets.call(adapter, opts, close));

    adapter.onMessage = (message, offset) => {
      const isSocketChange = SOCKET_CHANGE_TYPES.includes(message.type);
      if (isSocketChange) {
        const { rooms, except } = message.data.opts;
        adapter.apply({ rooms: new Set(rooms), except: new Set(except) }, (socket) => changeOffsets.set(socket, offset));
      }
      // Only the stream's messages have an offset. The library ignores its own uid, and appends offset to a packet's data.
      library.onMessage.call(adapter, offset ? { ...message, uid: '' } : message, offset);
      if (!offset || !(isSocketChange || (message.type === MessageType.BROADCAST && isRecoverable(message.data)))) return;
      if (history.push({ offset, isSocketChange, ...message.data }) > maxLen) history.shift();
    };

    adapter.persistSession = (session) => {
      const expiryMs = namespace.server.opts.connectionStateRecovery.maxDisconnectionDuration;
      const changeOffset = changeOffsets.get(namespace.sockets.get(session.sid));
      client.set(sessionKeyPrefix + session.pid, serialize({ ...session, changeOffset }), 'PX', expiryMs).catch((error) => console.error('a session may be lost:', error));
    };

    adapter.restoreSession = async (pid, offset) => {
      const stored = await client.getdelBuffer(sessionKeyPrefix + pid);
      // While the offset is in the stream, no later entry was trimmed before this server read it.
      const [offsetEntry] = await client.xrange(streamName, offset, offset);
      const index = history.findLastIndex((entry) => entry.offset === offset);
      if (!stored || !offsetEntry || index < 0) return null;
      const session = deserialize(stored);
      const missedEntries = history.slice(index + 1).filter((entry) => entry.offset === session.changeOffset || isAddressedTo(session.rooms, entry));
      // The session's rooms are wrong for the broadcasts on one side of a change.
      if (missedEntries.some((entry) => entry.isSocketChange)) return null;
      return { ...session, missedPackets: missedEntries.map((entry) => entry.packet.data) };
    };
    return adapter;
  };
}
