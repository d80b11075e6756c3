/** What a selector means, for a partition or for a command that reads an export. */
package squall.core.filter;
