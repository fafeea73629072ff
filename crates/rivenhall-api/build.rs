//! Generates the gRPC code and the descriptors for server reflection, without `protoc`.

use std::error::Error;
use std::path::PathBuf;

use prost::Message;
use protox::prost_reflect::prost_types::field_descriptor_proto::Type;

const PROTO_ROOT: &str = "../../proto";

/// Their strings are generated as `Bytes`, which has the same encoding and is decoded without an
/// allocation.
const ZERO_COPY_MESSAGES: [&str; 2] = ["DeliveredBatch", "DeliveredMessage"];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={PROTO_ROOT}");
    let mut descriptors = protox::compile(["rivenhall/v1/service.proto"], [PROTO_ROOT])?;
    let output_directory = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(output_directory.join("descriptors.bin"), descriptors.encode_to_vec())?;
    let services = descriptors.file.iter().flat_map(|file| &file.service);
    let methods = services.flat_map(|service| &service.method).map(|method| method.name());
    std::fs::write(
        output_directory.join("method.rs"),
        generate_method_enum(&Vec::from_iter(methods)),
    )?;
    let messages = descriptors.file.iter_mut().flat_map(|file| &mut file.message_type);
    let messages = messages.filter(|message| ZERO_COPY_MESSAGES.contains(&message.name()));
    for field in messages.flat_map(|message| &mut message.field) {
        if field.r#type() == Type::String {
            field.set_type(Type::Bytes);
        }
    }
    tonic_prost_build::configure()
        .bytes(".")
        .btree_map("headers")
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
