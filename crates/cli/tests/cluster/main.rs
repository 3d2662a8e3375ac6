//! Tests of real processes and real mounts. They are one program, so that they link once and
//! share the machine's cores. Run one topic with `cargo test --test cluster TOPIC`.
