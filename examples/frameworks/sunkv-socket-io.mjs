// Socket.IO's Redis Streams adapter with a connection state recovery that works between regions. See docs/guide/frameworks.md.
import { deserialize, serialize } from 'node:v8';
import { createAdapter } from '@socket.io/redis-streams-adapter';
import { MessageType } from 'socket.io-adapter';

const EVENT_PACKET_TYPE = 2;

function isRecoverable({ packet, opts }) {
  return packet.type === EVENT_PACKET_TYPE && packet.id === undefined && opts.flags?.volatile === undefined;
}

function isAddressedTo(rooms, { opts }) {
  return (opts.rooms.length === 0 || rooms.some((room) => opts.rooms.includes(room))) && !rooms.some((room) => opts.except.includes(room));
}

/**
 * Emits every broadcast in the stream's order, including the server's own, so a client's offset never passes an entry that it lacks.
 * A recovery replays the last maxLen broadcasts from memory, so none can fall between the replay and the live delivery.
 * @param {import('ioredis').Redis} client
 * @param {object} options those of createAdapter
 */
export function createRecoveryAdapter(client, options = {}) {
  const { maxLen = 10_000, sessionKeyPrefix = 'sio:session:' } = options;
  const createStreamsAdapter = createAdapter(client, options);
  return function (namespace) {
    const adapter = createStreamsAdapter(namespace);
    const { broadcast, onMessage } = Object.getPrototypeOf(adapter);
    const history = [];

    adapter.broadcast = async (packet, opts) => {
      if (opts.flags?.local) return broadcast.call(adapter, packet, opts);
      const data = { packet, opts: { rooms: [...opts.rooms], except: [...opts.except], flags: opts.flags } };
      await adapter.publishAndReturnOffset({ type: MessageType.BROADCAST, data }).catch((error) => console.error('a broadcast may be lost:', error));
    };

    adapter.onMessage = (message, offset) => {
      if (message.type !== MessageType.BROADCAST || !offset) return onMessage.call(adapter, message, offset);
      // The library ignores messages with its own uid. It appends offset to the packet's data.
      onMessage.call(adapter, { ...message, uid: '' }, offset);
      if (isRecoverable(message.data) && history.push({ offset, ...message.data }) > maxLen) history.shift();
    };

    adapter.persistSession = (session) => {
      const expiryMs = namespace.server.opts.connectionStateRecovery.maxDisconnectionDuration;
      client.set(sessionKeyPrefix + session.pid, serialize(session), 'PX', expiryMs).catch((error) => console.error('a session may be lost:', error));
    };

    adapter.restoreSession = async (pid, offset) => {
      const stored = await client.getdelBuffer(sessionKeyPrefix + pid);
      const index = history.findLastIndex((entry) => entry.offset === offset);
      if (!stored || index < 0) return null;
      const session = deserialize(stored);
      const missedPackets = history.slice(index + 1).filter((entry) => isAddressedTo(session.rooms, entry)).map((entry) => entry.packet.data);
      return { ...session, missedPackets };
    };
    return adapter;
  };
}
