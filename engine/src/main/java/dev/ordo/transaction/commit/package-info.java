/** An update transaction from its COMMIT to its result: encoding, admission, submission and the report of a conflict. */
@NullMarked
package dev.ordo.transaction.commit;

import org.jspecify.annotations.NullMarked;
