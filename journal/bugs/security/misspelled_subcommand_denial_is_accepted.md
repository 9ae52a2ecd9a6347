# A misspelled subcommand in a denial was accepted

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** `+acl -acl|set-user` got `OK`, and that user could change all users.

**Cause.** A rule was checked only for a command that has subcommands.

**Fix.** New rules must name a subcommand of sunkv or of Valkey 9.1. Stored rules load as before, and `ACL LIST` shows any that is misspelled.

**Test.** `TestNewRulesNameOnlyKnownSubcommands` and `TestStoredRuleWithUnknownSubcommandStillLoads`.
