package version

// Max is the highest version that this binary supports.
const Max = 5
