# The archive's options and the environment

## Problem

With `endpoint` in `[archive.options]` and `AWS_ENDPOINT_URL_S3` in the environment, a node sent its archive to the server in
the environment. `AWS_SESSION_TOKEN` was also attached to configured keys.

The node called the builder's `from_env` and then applied the options, assuming that a later value wins. That holds for one
key. `object_store` 0.14 has several keys per setting and ranks them in `build`. Its source showed more cases:

| Store | In the file | Overridden by |
|---|---|---|
| S3 | `default_region` | `AWS_REGION` |
| S3 | `role_arn` | `AWS_ACCESS_KEY_ID` with its secret |
| Google | `service_account_path` | `GOOGLE_BEARER_TOKEN` |
| Azure | `endpoint` | `AZURE_STORAGE_USE_EMULATOR` |
| Azure | `access_key` | `AZURE_STORAGE_TOKEN` |
| All | Any credentials | `*_SKIP_SIGNATURE` |

The S3 test had hidden the defect: it configured `aws_endpoint_url_s3`, because that key has the highest rank.

## Options

| Option | Assessment |
|---|---|
| Never read the environment | Smallest. Kubernetes and ECS pass workload identities in variables, and secrets would move into `node.toml`. |
| Read only credentials from it | A node whose endpoint is in the environment would silently send its archive to AWS after the upgrade. |
| Take each setting entirely from one source | `role_arn` in the file with the token path in the environment would silently select the machine's identity. |
| **The environment may complete the alternative that the file chose** | Chosen. It costs one table per provider, to be compared with `build` when `object_store` is upgraded. |

The standard proxy variables still apply. They select a route and not a server, and TLS verifies the configured server through them.
