//! Generates the gRPC code and the descriptors for server reflection, without `protoc`.

use std::error::Error;
use std::path::PathBuf;

use prost::Message;

const PROTO_ROOT: &str = "../../proto";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={PROTO_ROOT}");
    let descriptors = protox::compile(["rivenhall/v1/service.proto"], [PROTO_ROOT])?;
    let output_directory = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(output_directory.join("descriptors.bin"), descriptors.encode_to_vec())?;
    let services = descriptors.file.iter().flat_map(|file| &file.service);
    let methods = services.flat_map(|service| &service.method).map(|method| method.name());
    std::fs::write(
        output_directory.join("method.rs"),
        generate_method_enum(&Vec::from_iter(methods)),
    )?;
    tonic_prost_build::configure()
        .bytes(".")
        .codec_path("crate::codec::BoundedCodec")
        .generate_default_stubs(true)
        .build_transport(false)
        .compile_fds(descriptors)?;
    Ok(())
}

/// A node matches this enum to authorize a call, so that no RPC can lack a permission.
fn generate_method_enum(names: &[&str]) -> String {
    let variants = names.join(", ");
    let arms =
        String::from_iter(names.iter().map(|name| format!("{name:?} => Some(Self::{name}),")));
    format!(
        "/// The RPCs of the schema.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Method {{ {variants} }}
        impl Method {{
            pub fn from_name(name: &str) -> Option<Self> {{ match name {{ {arms} _ => None }} }}
        }}"
    )
}
