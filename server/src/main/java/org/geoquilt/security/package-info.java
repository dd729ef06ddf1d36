/**
 * Who may get in: users, their roles, and the proofs that people and nodes give of who they are.
 *
 * <p>A password is never kept, only a verifier of it. A name that is no user's is refused in the
 * same words, and after the same work, as a wrong password.
 */
package org.geoquilt.security;
