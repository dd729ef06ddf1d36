/**
 * The records of {@code system.audit}. A change stores its records in the same transaction as
 * itself, and those of logins and reads are written in batches; see {@link AuditLog}.
 */
package org.geoquilt.metadata.audit;
