/**
 * Publishes and subscribes through the nodes of one firm. Start at {@link
 * io.rivenhall.RivenhallClient#connect}.
 *
 * <p>Retries, failover and encryption are those of the Rust client, which the jar contains. Every
 * class except the builders is thread-safe. A method that throws {@link InterruptedException} has
 * had no effect. Failures are subclasses of {@link io.rivenhall.RivenhallException}, and no
 * argument may be null.
 */
package io.rivenhall;
