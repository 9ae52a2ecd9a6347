package eventloop

const MaxKeysPerTurn = maxKeysPerTurn
