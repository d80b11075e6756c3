/**
 * Decides what each command of a log entry does, in the same way on every replica, and has {@code
 * state} do it.
 */
package squall.core.command;
