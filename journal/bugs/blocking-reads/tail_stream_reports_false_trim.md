# TailStream reported a false trim

Status: fixed

The same bug as [a false TRIMMED error](trimmed_error_names_deleted_entry.md), seen through the Go client.
