# `ONCE` blocks with a collection read are refused

Status: fixed

**Found by** an independent check of the core (a model). It is a duplicate of [this bug](small_once_blocks_with_read_are_refused.md).
