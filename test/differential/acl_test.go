package differential_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/redis/acl"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
)

// aclCommands run as the default user, or on a second connection if they start with a colon.
const aclCommands = `ACL WHOAMI;ACL CAT;ACL CAT none;ACL SETUSER u;ACL LIST;ACL GETUSER u;ACL GETUSER none;ACL GENPASS 0;:AUTH u p
ACL SETUSER u >p;:AUTH u p;ACL SETUSER u on;:AUTH u wrong;:AUTH none p;:AUTH u p;:PING;:GET;:GET {a}k;:ACL WHOAMI;ACL USERS
ACL SETUSER u bad;ACL SETUSER u +none;ACL SETUSER u +@none;ACL SETUSER u #12;ACL SETUSER u <q;ACL SETUSER u %X~a;ACL SETUSER u (+get
ACL SETUSER u ~* ~a;ACL SETUSER u &* &a;ACL SETUSER u (on);ACL SETUSER u +@all bad;:PING
ACL SETUSER u +@all -@dangerous -incr ~{a}k* %R~{a}r* %W~{a}w* &{a}c*;ACL GETUSER u;ACL LIST
:SET {a}k 1;:SET {a}r 1;:SET {a}w 1;:SET {a}w 2 GET;:GET {a}r;:GET {a}w;:MGET {a}k {a}x;:INCR {a}k;:DECR {a}w;:DEL {a}w;:INFO;:CLIENT LIST
:CLIENT GETNAME;:ACL WHOAMI;:ACL LIST;:SUNIONSTORE {a}w {a}r;:SUNIONSTORE {a}r {a}k2;:ZUNIONSTORE {a}k2 1 {a}w;:RENAME {a}w {a}k;:RENAME {a}k {a}w
:LMOVE {a}kl {a}wl LEFT LEFT;:LMOVE {a}wl {a}kl LEFT LEFT;:BLPOP {a}kl {a}wl 1;:XREAD STREAMS {a}r {a}x 0 0
:BLMOVE {a}kl {a}r LEFT LEFT 1;:BZMPOP 1 2 {a}kz {a}x MIN;:XGROUP CREATE {a}r g 0;:XREADGROUP GROUP g c STREAMS {a}x >;:XACK {a}ws g 1;:XPENDING {a}w g;:SLOWLOG LEN
:PUBLISH {a}c1 m;:PUBLISH {a}d m;:SUBSCRIBE {a}c {a}d;:PSUBSCRIBE {a}c1*;:SSUBSCRIBE {a}d;:PSUBSCRIBE {a}c*;:PUNSUBSCRIBE
:MULTI;:SET {a}k 5;:GET {a}x;:EXEC;:GET {a}k;:EVAL return(1) 1 {a}x;:EVAL return(1) 1 {a}r;:EVAL_RO return(1) 1 {a}r
:EVAL return(redis.pcall('get','{a}x')) 1 {a}k;:EVAL return(redis.pcall('incr',KEYS[1])) 1 {a}k;:EVAL return(redis.pcall('get','{a}r')) 1 {a}k
:EVAL return(redis.pcall('publish','{a}d','m')) 1 {a}k;:MULTI;:EVAL return(redis.pcall('set','{a}r',1)) 1 {a}k;:EXEC
ACL DRYRUN u get {a}x;ACL DRYRUN u incr {a}k;ACL DRYRUN u publish d m;ACL DRYRUN u get {a}k;ACL DRYRUN none get k;ACL DRYRUN u none;ACL DRYRUN u get
ACL SETUSER u (~{a}x +get +mget);ACL GETUSER u;ACL LIST;:GET {a}x;:SET {a}x 1;:MGET {a}x {a}k;ACL SETUSER u clearselectors;:GET {a}x
ACL SETUSER u -client +client|getname;:CLIENT ID;:CLIENT GETNAME;ACL SETUSER u off;:PING;:AUTH u p;ACL SETUSER u reset;ACL LIST;ACL DELUSER u none`

func TestACLRepliesMatchValkey(t *testing.T) {
	t.Parallel()
	path, address := startValkey(t), servertest.StartServer(t, server.Config{Deadline: time.Minute, Users: new(servertest.UserStore)}).Address
	clients := map[bool][2]*resptest.Client{false: {resptest.Dial(t, address), dialValkey(t, path)}, true: {resptest.Dial(t, address), dialValkey(t, path)}}
	omitUnusedRules := strings.NewReplacer(` "sanitize-payload"`, "", " sanitize-payload", "", ` "databases" "alldbs"`, "", " alldbs", "")
	for text := range strings.SplitSeq(strings.ReplaceAll(aclCommands, "\n", ";"), ";") {
		text, isUser := strings.CutPrefix(text, ":")
		actual, expected := clients[isUser][0].Call(strings.Fields(text)...), clients[isUser][1].Call(strings.Fields(text)...)
		if actual.String() != omitUnusedRules.Replace(expected.String()) {
			t.Errorf("%s returned %v, expected %v", text, actual, expected)
		}
	}
}

func TestACLCategoriesMatchValkey(t *testing.T) {
	t.Parallel()
	valkey, sunkv := dialValkey(t, startValkey(t)), resptest.Dial(t, servertest.StartServer(t, server.Config{}).Address)
	for _, name := range sunkv.Call("COMMAND", "LIST").Elements {
		info := valkey.Call("COMMAND", "INFO", name.Text).Elements[0]
		switch {
		case info.IsNull:
			expectCategories(t, name.Text, strings.Fields(extensionCategories[name.Text]))
		case len(info.Elements[9].Elements) == 0:
			expectCategories(t, name.Text, listCategories(info))
		default:
			for _, subcommand := range info.Elements[9].Elements {
				if fullName := subcommand.Elements[0].Text; isSubcommandSupported(sunkv, fullName, subcommand) {
					expectCategories(t, fullName, listCategories(subcommand))
				}
			}
		}
	}
}

// extensionCategories has each command that Valkey lacks.
var extensionCategories = map[string]string{
	"once": "fast transaction", "require": "fast transaction read", "xtail": "slow read stream blocking", "xuntail": "fast read stream",
	"hgetdel": "fast write hash",
}

func listCategories(info resptest.Reply) (categories []string) {
	for _, listed := range info.Elements[6].Elements {
		categories = append(categories, strings.TrimPrefix(listed.Text, "@"))
	}
	return categories
}

func expectCategories(t *testing.T, fullName string, expected []string) {
	for _, category := range acl.Categories {
		if actual := acl.HasCategory(fullName, category); actual != slices.Contains(expected, category) {
			t.Errorf("HasCategory(%q, %q) = %v", fullName, category, actual)
		}
	}
}

// isSubcommandSupported sends the subcommand with the minimum number of arguments.
func isSubcommandSupported(sunkv *resptest.Client, fullName string, info resptest.Reply) bool {
	words := strings.Split(fullName, "|")
	for arity, _ := strconv.Atoi(info.Elements[1].Text); len(words) < max(arity, -arity); {
		words = append(words, "0")
	}
	reply := strings.ToLower(sunkv.Call(words...).String())
	return !strings.Contains(reply, "unknown subcommand") && !strings.Contains(reply, "wrong number")
}
