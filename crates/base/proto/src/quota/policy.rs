//! Soft limits, grace times and defaults. Only the quota master knows them: shards keep to one
//! [working limit](Policy::working_limit), which it derives, and hear [when that may fall](Policy::grace_end).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Amount;
use crate::Timestamp;
use crate::timeouts::GRACE_NOTICE;

/// What holds for one account: the rule for its bytes, and that for its inodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy(pub [Rule; 2]);

/// The limits on either bytes or inodes. `i64::MAX` is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    pub hard: i64,
    pub soft: i64,
    /// For how long use may stay above the soft limit.
    pub grace_time: Duration,
    pub grace: Grace,
    /// The account has no limits of its own, so these are the defaults of its kind.
    pub is_default: bool,
}

/// How an account stands with a soft limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grace {
    #[default]
    Unused,
    /// The quota master first saw the account above the limit then.
    Since(Timestamp),
    /// The soft limit acts as a hard one, until use is within it again.
    Expired,
}

/// The part of a `SetLimit` that needs level 4. In each pair the bytes come first, and a value that is absent stays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetPolicy {
    /// Zero is no limit.
    pub soft: [Option<u64>; 2],
    /// Only for a kind's defaults.
    pub grace_time: [Option<Duration>; 2],
    /// The account gives up its own limits.
    pub returns_to_default: bool,
}

impl Rule {
    pub const USUAL_GRACE_TIME: Duration = Duration::from_secs(7 * 24 * 3600);

    fn working_limit(self) -> i64 {
        if self.grace == Grace::Expired { self.hard.min(self.soft) } else { self.hard }
    }

    fn grace_after(self, used: i64, now: Timestamp) -> Grace {
        match self.grace {
            _ if used <= self.soft => Grace::Unused,
            Grace::Unused => Grace::Since(now),
            Grace::Since(since) if since + self.grace_time <= now => Grace::Expired,
            grace => grace,
        }
    }
}

impl Policy {
    pub fn working_limit(self) -> Amount {
        self.0.map(Rule::working_limit).into()
    }

    /// What the account may use for good.
    pub fn lasting_limit(self) -> Amount {
        self.0.map(|rule| rule.hard.min(rule.soft)).into()
    }

    /// A time until which the working limit on bytes will not fall to the soft one, if it can fall at all.
    ///
    /// A grace that has not begun may do so at any moment. If it is longer than the [`GRACE_NOTICE`], there is time
    /// to tell the shards then.
    pub fn grace_end(self) -> Option<Timestamp> {
        let [rule, _] = self.0;
        (rule.soft < rule.working_limit()).then(|| match rule.grace {
            Grace::Since(since) => since + rule.grace_time,
            _ if rule.grace_time <= GRACE_NOTICE => Timestamp::default(),
            _ => Timestamp::default() + Duration::MAX,
        })
    }

    pub fn graces(self) -> [Grace; 2] {
        self.0.map(|rule| rule.grace)
    }

    /// The policy once the quota master has seen that so much is `used`.
    pub fn after(mut self, used: Amount, now: Timestamp) -> Self {
        for (rule, used) in self.0.iter_mut().zip(used.parts()) {
            rule.grace = rule.grace_after(used, now);
        }
        self
    }

    /// The same, for a figure that may be too high, and so can only end a grace.
    pub fn after_at_most(mut self, used: Amount) -> Self {
        for (rule, used) in self.0.iter_mut().zip(used.parts()) {
            if used <= rule.soft {
                rule.grace = Grace::Unused;
            }
        }
        self
    }
}
