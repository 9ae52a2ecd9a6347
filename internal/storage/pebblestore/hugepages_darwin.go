package pebblestore

func adviseHugePages([]byte) {}
