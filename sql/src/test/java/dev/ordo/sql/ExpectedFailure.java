package dev.ordo.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Marks the test of an open bug. The README lists each such bug. */
public final class ExpectedFailure {
    private ExpectedFailure() {}

    /** Runs test, which asserts the correct behavior, and passes only if it fails with expectedMessage in its message. */
    public static void assertStillFails(String expectedMessage, ThrowingCallable test) {
        Throwable failure = catchThrowable(test);
        assertThat(failure)
                .withFailMessage("the test passes: make it a regression test, and remove its known issue")
                .isNotNull();
        assertThat(failure).hasMessageContaining(expectedMessage);
    }
}
