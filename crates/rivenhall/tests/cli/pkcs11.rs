//! Governance keys inside a PKCS #11 token, and node keys that one wraps. The token is SoftHSM2's.

use crate::cluster::Workspace;
use crate::process::assert_contains;
use crate::script::{list_shell_blocks, run_script};

const TOKEN_SETUP: &str = r#"
    mkdir tokens
    echo "directories.tokendir = $PWD/tokens" > softhsm2.conf
    export SOFTHSM2_CONF=$PWD/softhsm2.conf
    for label in 'firm hsm' other; do
      softhsm2-util --init-token --free --label "$label" --pin 1234 --so-pin 5678 > /dev/null
    done
    printf '1234\r\n' > pin
    MODULE=/usr/lib/softhsm/libsofthsm2.so TOKEN=firm%20hsm PIN_FILE=$PWD/pin
    expect_failure() { if "$@" 2>&1; then return 1; fi; }
"#;

#[tokio::test]
async fn firm_with_its_keys_in_a_token_joins_and_approves() {
    let workspace = Workspace::generate_small_cluster(4);
    let port = workspace.base_port() + 12;
    let page = include_str!("../../../../docs/operations/membership.md");
    let block = list_shell_blocks(page).find(|block| block.contains("--pkcs11")).unwrap();
    let script = format!(
        r#"{}{}{TOKEN_SETUP}
        start_nodes 0 1 2 3
        FIRM_DIRECTORY=echo NODE=4 REGION=Lagos
        PEER_ADDRESS=127.0.0.1:{port} GRPC_ADDRESS=127.0.0.1:$(({port} + 1)) HTTP_ADDRESS=127.0.0.1:$(({port} + 2))
        rivenhall keygen firm --dir echo --name echo
        {block}
        cp committee.toml echo
        rivenhall committee propose --profile $PROFILE --add-learner echo/member.toml --output proposal.toml
        approve firm-0 firm-1 echo
        ln -s echo/node-4 node-4
        rivenhall client issue --dir echo operator --admin --publish '>'
        rivenhall committee fetch --profile $PROFILE --output echo/committee.toml
        systemctl start rivenhall@4
        rivenhall committee propose --profile $PROFILE --promote 4 --output proposal.toml
        approve firm-0 firm-1 echo
        rivenhall publish --profile echo/client-operator/client.toml --subject test --timeout 100s --lines <<< 1
        rivenhall node check --config node-4/node.toml

        # A copy of every file is useless without the token.
        mv tokens removed-tokens
        mkdir tokens
        expect_failure rivenhall node check --config node-4/node.toml
        rivenhall committee retry --profile $PROFILE --output proposal.toml
        expect_failure rivenhall committee approve --dir echo --output approval.toml proposal.toml"#,
        include_str!("runbook.sh"),
        crate::runbook::GOVERNANCE_FUNCTIONS,
    );
    let output = run_script(&workspace, &script).await;
    assert_contains(
        &output,
        &[r#""id":"4:1""#, "signing.key: the PKCS #11 URI matches 0 of the tokens"],
    );
}

#[tokio::test]
async fn bad_uri_is_refused_without_its_pin_and_changes_nothing() {
    let cases = [
        ("token=$TOKEN", "does not start with pkcs11:"),
        ("pkcs11:token=$TOKEN?pin-value=1234", "module-path must be an absolute path"),
        ("pkcs11:tokn=$TOKEN?module-path=$MODULE&pin-value=1234", "attribute \"tokn\""),
        ("pkcs11:token=$TOKEN?module-path=$PWD/none.so", "cannot load the PKCS #11 module-path"),
        ("pkcs11:?module-path=$MODULE&pin-value=1234", "matches 2 of the tokens"),
        ("pkcs11:token=other?module-path=$MODULE&pin-value=1235", "cannot log in"),
        ("pkcs11:token=other?module-path=$MODULE&pin-source=$PWD/none", "pin-source"),
    ];
    let mut script = format!("{TOKEN_SETUP}\nrivenhall keygen firm --dir echo --name echo\n");
    for (uri, _) in cases {
        script +=
            &format!("expect_failure rivenhall keygen governance --dir echo --pkcs11 \"{uri}\"\n");
    }
    script += r#"
        test ! -e echo/governance.key
        export RIVENHALL_PKCS11_PIN=1234
        URI="pkcs11:token=other;object=first?module-path=$MODULE"
        rivenhall keygen governance --dir echo --pkcs11 "$URI" > /dev/null
        expect_failure rivenhall keygen governance --dir echo --replace --pkcs11 "$URI"
        rivenhall keygen governance --dir echo --replace --pkcs11 "${URI/first/second}" > /dev/null"#;
    let output = run_script(&Workspace::new(), &script).await;
    assert_contains(&output, &cases.map(|(_, expected)| expected));
    assert_contains(&output, &["names its current governance key"]);
    assert!(!output.contains("=123"), "{output}");
}
