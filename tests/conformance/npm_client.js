// Sends orders with npm's soupbintcp client and prints the sequenced messages in hexadecimal.
'use strict';

const fs = require('fs');
const { Client } = require('soupbintcp');

const request = JSON.parse(fs.readFileSync(0));
const [host, port] = request.endpoint.split(':');
let messageCount = 0;

const client = new Client({ host, port }, () => client.login({
  username: request.username,
  password: fs.readFileSync(request.password_file, 'ascii').trim(),
  requestedSession: request.session,
  requestedSequenceNumber: request.sequence,
}));
client.on('accept', () => request.orders.forEach((order) => client.send(Buffer.from(order, 'hex'))));
client.on('message', (message) => {
  console.log(message.toString('hex'));
  if (++messageCount === request.message_count) client.logout();
});
client.on('end', () => client.end());
