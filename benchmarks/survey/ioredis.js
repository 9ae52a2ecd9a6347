// Runs the survey's requests through ioredis. Each input line holds an array of requests, and gets one output line.
const Redis = require("ioredis");
const readline = require("node:readline");

async function main() {
  const client = new Redis(`redis://${process.argv[2]}`, { protocol: 2 });
  const pipelineDepth = Number(process.argv[3]);
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const requests = JSON.parse(line);
    const result = { replies: [] };
    const start = process.hrtime.bigint();
    try {
      for (let index = 0; index < requests.length; index += pipelineDepth) {
        const commands = requests.slice(index, index + pipelineDepth).flat();
        result.replies.push(...(await Promise.all(commands.map(([name, ...words]) => client.call(name, words)))));
      }
    } catch (error) {
      result.error = error.message;
    }
    result.elapsed = Number(process.hrtime.bigint() - start);
    console.log(JSON.stringify(result));
  }
  client.disconnect();
}

main();
