package acl

// subcommandsByContainer has the commands that take a subcommand as their first argument, and the subcommands that a new
// rule may name. It includes those of Valkey 9.1 that this server lacks, so that the rules of a Valkey server are accepted.
var subcommandsByContainer = map[string]map[string]bool{
	"acl": newNameSet("cat deluser dryrun genpass getuser help list load log save setuser users whoami"),
	"client": newNameSet(`caching capa demand getname getredir help id import-source info kill list no-evict no-touch pause publisher reply
		setinfo setname tracking trackinginfo unblock unpause`),
	"cluster": newNameSet(`addslots addslotsrange bumpepoch cancelslotmigrations count-failure-reports countkeysinslot delslots delslotsrange
		failover flushslot flushslots forget getkeysinslot getslotmigrations help info keyslot links meet migrateslots myid myshardid nodes
		replicas replicate reset saveconfig set-config-epoch setslot shards slaves slot-stats slots syncslots`),
	"command": newNameSet("count docs getkeys getkeysandflags help info list"),
	"memory":  newNameSet("doctor help malloc-stats purge stats usage"),
	"pubsub":  newNameSet("channels help numpat numsub shardchannels shardnumsub"),
	"script":  newNameSet("debug exists flush help kill load show"),
	"slowlog": newNameSet("get help len reset"),
	"xgroup":  newNameSet("create createconsumer delconsumer destroy help setid"),
	"xinfo":   newNameSet("consumers groups help stream"),
}
