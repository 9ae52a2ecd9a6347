package pebblestore

func adviseHugePages([]byte) {}

func adviseSmallPages([]byte) {}

func collapseHugePages([]byte) {}
