//! The methods whose names start with `group.`.

use gullwing_client::Client;
use serde::Deserialize;
use serde_json::Value;

use super::json_rpc::{Parameters, RpcError};
use super::methods::parse_timeout;
use crate::records::{build_change_record, build_group_record};

#[derive(Deserialize)]
#[serde(tag = "method", deny_unknown_fields)]
enum GroupCall {
    #[serde(rename = "group.create")]
    Create { name: String, contacts: Vec<String>, timeout: Option<f64> },
    #[serde(rename = "group.add")]
    Add { name: String, contact: String, timeout: Option<f64> },
    #[serde(rename = "group.remove")]
    Remove { name: String, contact: String, timeout: Option<f64> },
    #[serde(rename = "group.accept")]
    Accept { name: String, timeout: Option<f64> },
    #[serde(rename = "group.leave")]
    Leave { name: String, timeout: Option<f64> },
    #[serde(rename = "group.show")]
    Show { name: Option<String> },
    #[serde(rename = "group.rename")]
    Rename { name: String, new_name: String },
    #[serde(rename = "group.delete")]
    Delete { name: String },
    #[serde(other)]
    Unknown,
}

/// Runs `method`, whose name `parameters` has too.
pub(super) async fn call_group_method(
    client: &Client,
    method: String,
    parameters: Parameters,
) -> Result<Value, RpcError> {
    let reports = match serde_json::from_value(parameters.into()).map_err(RpcError::from_parameter_error)? {
        GroupCall::Create { name, contacts, timeout } => {
            client.create_group(&name, &contacts, parse_timeout(timeout)?).await?
        }
        GroupCall::Add { name, contact, timeout } => {
            client.add_group_member(&name, &contact, parse_timeout(timeout)?).await?
        }
        GroupCall::Remove { name, contact, timeout } => {
            client.remove_group_member(&name, &contact, parse_timeout(timeout)?).await?
        }
        GroupCall::Accept { name, timeout } => client.accept_group(&name, parse_timeout(timeout)?).await?,
        GroupCall::Leave { name, timeout } => client.leave_group(&name, parse_timeout(timeout)?).await?,
        GroupCall::Show { name } => {
            return Ok(client.list_groups(name.as_deref())?.iter().map(build_group_record).collect());
        }
        GroupCall::Rename { name, new_name } => return Ok(client.rename_group(&name, &new_name).map(Value::from)?),
        GroupCall::Delete { name } => return Ok(client.delete_group(&name).map(Value::from)?),
        GroupCall::Unknown => return Err(RpcError::UnknownMethod(method)),
    };
    Ok(build_change_record(&reports))
}
