/** Groups failed jobs by cause, for a server or for a command that reads an export. */
package squall.core.failures;
