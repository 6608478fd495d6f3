//! Groups, and the settings that they share with contacts. Each async call commits its change, and returns the states of the messages that tell the others.

use std::time::Duration;

use gullwing_client::{Group, GroupMember, GroupState};

use crate::client::Client;
use crate::error::GullwingError;
use crate::records::{SendReport, convert_reports};

/// The user's relation to a group.
#[uniffi::remote(Enum)]
pub enum GroupState {
    Invited,
    Member,
    Left,
    Removed,
}

/// Another member of a group.
#[uniffi::remote(Record)]
pub struct GroupMember {
    name: String,
    /// If it is a stranger, what the administrator calls it.
    suggested_name: Option<String>,
    is_invited: bool,
}

/// People who all write to each other.
#[uniffi::remote(Record)]
pub struct Group {
    name: String,
    state: GroupState,
    /// Absent if the user is the administrator.
    administrator: Option<String>,
    /// Whether a revoked device has written the member list, so that its thief may have added members.
    is_administrator_revoked: bool,
    members: Vec<GroupMember>,
    confirms_immediately: bool,
    timer_seconds: Option<u32>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Creates a group, and invites at most 100 `contacts`. Those who accept learn each other's links and names.
    pub async fn create_group(
        &self,
        name: String,
        contacts: Vec<String>,
        timeout: Duration,
    ) -> Result<Vec<SendReport>, GullwingError> {
        Ok(convert_reports(self.start_call().create_group(&name, &contacts, timeout).await?))
    }

    /// Invites `contact` to a group that the user administers.
    pub async fn add_group_member(
        &self,
        name: String,
        contact: String,
        timeout: Duration,
    ) -> Result<Vec<SendReport>, GullwingError> {
        Ok(convert_reports(self.start_call().add_group_member(&name, &contact, timeout).await?))
    }

    /// Removes `contact` from a group that the user administers.
    pub async fn remove_group_member(
        &self,
        name: String,
        contact: String,
        timeout: Duration,
    ) -> Result<Vec<SendReport>, GullwingError> {
        Ok(convert_reports(self.start_call().remove_group_member(&name, &contact, timeout).await?))
    }

    /// Accepts an invitation. The members get the user's link.
    pub async fn accept_group(&self, name: String, timeout: Duration) -> Result<Vec<SendReport>, GullwingError> {
        Ok(convert_reports(self.start_call().accept_group(&name, timeout).await?))
    }

    /// Leaves a group, or declines its invitation. If the administrator leaves, all members are removed.
    pub async fn leave_group(&self, name: String, timeout: Duration) -> Result<Vec<SendReport>, GullwingError> {
        Ok(convert_reports(self.start_call().leave_group(&name, timeout).await?))
    }

    /// Erases a group of which the user is no member, with its history.
    pub fn delete_group(&self, name: &str) -> Result<(), GullwingError> {
        Ok(self.inner.delete_group(name)?)
    }

    /// Changes the name of a group on this device.
    pub fn rename_group(&self, name: &str, new_name: &str) -> Result<(), GullwingError> {
        Ok(self.inner.rename_group(name, new_name)?)
    }

    /// Returns the group `name`, or all groups.
    #[uniffi::method(default(name = None))]
    pub fn list_groups(&self, name: Option<String>) -> Result<Vec<Group>, GullwingError> {
        Ok(self.inner.list_groups(name.as_deref())?)
    }

    /// Makes the later messages of the contact or group `name` disappear at all ends after `seconds`, or ends that.
    pub async fn set_timer(
        &self,
        name: String,
        seconds: Option<u32>,
        timeout: Duration,
    ) -> Result<Vec<SendReport>, GullwingError> {
        Ok(convert_reports(self.start_call().set_timer(&name, seconds, timeout).await?))
    }

    /// Sets whether the contact or group `name` gets its confirmations within seconds, which shows when this device receives.
    pub fn set_immediate_confirmations(&self, name: &str, is_immediate: bool) -> Result<(), GullwingError> {
        Ok(self.inner.set_immediate_confirmations(name, is_immediate)?)
    }
}
