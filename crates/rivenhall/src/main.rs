//! Byzantine reliable causal broadcast: the node and its command line.

fn main() {}
