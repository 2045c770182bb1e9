// Checks node-postgres against the site that the PG* environment variables name.
const assert = require('node:assert/strict');
const { Pool } = require('pg');
const Cursor = require('pg-cursor');

async function checkValues(pool) {
  const order = { tags: ['a,b', null], document: { seats: [1] }, at: new Date(1900000000123), data: Buffer.from([0, 255]) };
  await pool.query('CREATE TABLE orders (id serial PRIMARY KEY, tags text[], document jsonb, at timestamptz, data bytea)');
  const result = await pool.query(
    'INSERT INTO orders (tags, document, at, data) VALUES ($1, $2, $3, $4) RETURNING tags, document, at, data',
    Object.values(order));
  assert.deepEqual(result.rows, [order]);
  await assert.rejects(pool.query('SELECT * FROM missing'), { code: '42P01' });
}

async function checkConcurrentNamedStatements(pool) {
  const insert = { name: 'insert', text: 'INSERT INTO orders (tags) VALUES ($1) RETURNING id', values: [['bulk']] };
  const results = await Promise.all(Array.from({ length: 50 }, () => pool.query(insert)));
  const ids = results.map((result) => result.rows[0].id);
  const { rows } = await pool.query('SELECT count(*)::int AS count FROM orders WHERE id = ANY($1)', [ids]);
  assert.deepEqual(rows, [{ count: 50 }]);
}

async function checkCursor(client) {
  const cursor = client.query(new Cursor('SELECT n FROM generate_series(1, $1::int) n', [2500]));
  assert.equal((await cursor.read(2000)).length, 2000);
  assert.deepEqual((await cursor.read(2000)).at(-1), { n: 2500 });
  await cursor.close();
}

async function checkRollback(client) {
  await client.query('BEGIN');
  assert.equal((await client.query('DELETE FROM orders')).rowCount, 51);
  await client.query('ROLLBACK');
  assert.equal((await client.query('TABLE orders')).rowCount, 51);
}

async function main() {
  const pool = new Pool({ max: 5, statement_timeout: 60000 });
  await checkValues(pool);
  await checkConcurrentNamedStatements(pool);
  const client = await pool.connect();
  await checkCursor(client);
  await checkRollback(client);
  client.release();
  await pool.end();
  console.log('passed');
}

main();
