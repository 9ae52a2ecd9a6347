# Stalled blocks kept the client buffers

Status: fixed

The same bug as [connections that stalled inside MULTI](stalled_blocks_hold_buffer_budget.md), with other sizes.
