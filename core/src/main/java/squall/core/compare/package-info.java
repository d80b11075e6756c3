/** Compares two sweeps, for the API and for the command that reads exports. */
package squall.core.compare;
