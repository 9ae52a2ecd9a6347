# First writes waited for a delayed node while another was down

Status: fixed

See [first writes beside a delayed node](delayed_node_fails_first_writes.md), whose fix covers this trigger.
