# One statement saw two results of a subquery

Status: fixed from cluster version 6

Found by the independent test of SQL at e16199f4.

Symptom: a DELETE of duplicates deleted every copy, a FULL JOIN lost one row and repeated another, and two references to a WITH query
disagreed. Each subquery had `row_number` over ties, or a float sum.

Cause: the planner took two plans of one subquery for equivalent, although they read different indexes and so break ties differently. It
inlined the first reference to a WITH query, ran each side of a full join twice, served the first lookup without the hash table, and changed
between lookups and hashing at run time.

Fix: `OrderDependence` marks the operations whose result depends on the order of their input: windows that tell peers apart, LIMIT and
DISTINCT ON without a unique order, aggregates outside a list of exact ones, and the choice among equal values such as 1.0 and 1.00.

- Such a WITH query with several references is shared, and such a side of a full join is materialized.
- An IN or EXISTS on it becomes one list or one hash table.
- Any other lookup uses either an index or a hash table throughout. Only equalities on outer values reach the input of a window or grouping.
- Below such an operation, a plan that is opened repeatedly never changes its access path. That also covers
  `id <> (SELECT id ... WHERE email = c.email LIMIT 1)`, which changed to a hash table after 256 rows.

Rejected: materializing every such subquery, which turns the lookup of one partition of a ranked view into a scan; and breaking ties by all
columns, which changes the order that applications see today.

Cost: as in PostgreSQL, conditions no longer reach the indexes inside such a shared WITH query, and an outer row no longer narrows such an IN
or EXISTS subquery. A correlated one is computed again for each outer row if an index serves it. A window order that includes the primary key avoids all of this.

Test: `PlanDependenceTest`, which combines ten such queries with nine consumers.
