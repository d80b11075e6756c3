/** IDs, formats and other values that belong to no partition. It uses no other package here. */
package squall.core.model;
