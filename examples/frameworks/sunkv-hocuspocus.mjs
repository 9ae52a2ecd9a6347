// Hocuspocus extensions for servers in several regions. See docs/guide/frameworks.md.
import { Redis } from '@hocuspocus/extension-redis';
import * as Y from 'yjs';

/** Relays edits between servers. It omits the Redis extension's lock, which skips a store whenever it is not acquired. */
export class RedisRelay extends Redis {
  async onStoreDocument() {}
}

/** Stores the union of a document and its stored state, so servers can store in any order. */
export class MergingStorage {
  /**
   * @param {object} database
   * @param {(name: string) => Promise<Uint8Array | undefined>} database.readState
   * @param {(name: string, merge: (stored?: Uint8Array) => Uint8Array) => Promise<void>} database.updateState
   *   replaces the stored state with merge(stored) atomically, for example under a row lock.
   */
  constructor(database) {
    this.database = database;
  }

  async onLoadDocument({ documentName, document }) {
    const stored = await this.database.readState(documentName);
    if (stored) Y.applyUpdate(document, stored);
  }

  async onStoreDocument({ documentName, document }) {
    await this.database.updateState(documentName, (stored) => {
      // This also gives the document any edit whose message was lost.
      if (stored) Y.applyUpdate(document, stored);
      return Y.encodeStateAsUpdate(document);
    });
  }
}
