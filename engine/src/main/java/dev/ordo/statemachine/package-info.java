/**
 * The replicated state machine: the message format, certification, replay and apply. The state after a seqno is a
 * function of the entries up to that seqno alone.
 */
@NullMarked
package dev.ordo.statemachine;

import org.jspecify.annotations.NullMarked;
