package peer

const MaxBatchKeys = maxBatchKeys
