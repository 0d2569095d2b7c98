//! libpq's connection parameters, from a URL and the environment.

use std::collections::BTreeMap;
use std::str::FromStr;

use percent_encoding::percent_decode_str;

/// The parameters that Muster applies, with the variable that is the default of each.
const APPLIED: [(&str, &str); 20] = [
    ("host", "PGHOST"),
    ("hostaddr", "PGHOSTADDR"),
    ("port", "PGPORT"),
    ("dbname", "PGDATABASE"),
    ("user", "PGUSER"),
    ("password", "PGPASSWORD"),
    ("passfile", "PGPASSFILE"),
    ("options", "PGOPTIONS"),
    ("application_name", "PGAPPNAME"),
    ("fallback_application_name", ""),
    ("connect_timeout", "PGCONNECT_TIMEOUT"),
    ("keepalives", ""),
    ("keepalives_idle", ""),
    ("keepalives_interval", ""),
    ("keepalives_count", ""),
    ("tcp_user_timeout", ""),
    ("sslmode", "PGSSLMODE"),
    ("sslrootcert", "PGSSLROOTCERT"),
    ("sslcert", "PGSSLCERT"),
    ("sslkey", "PGSSLKEY"),
];

/// The other parameters, with their variable and the values that Muster satisfies as it is.
const FIXED: [(&str, &str, &[&str]); 22] = [
    ("target_session_attrs", "PGTARGETSESSIONATTRS", &["any", "read-write", "primary"]),
    ("load_balance_hosts", "PGLOADBALANCEHOSTS", &["disable", "random"]),
    ("client_encoding", "", &["UTF8", "UTF-8", "auto"]),
    ("channel_binding", "PGCHANNELBINDING", &["disable", "prefer"]),
    ("require_auth", "PGREQUIREAUTH", &[]),
    ("requirepeer", "PGREQUIREPEER", &[]),
    ("gssencmode", "PGGSSENCMODE", &["disable", "prefer"]),
    ("gssdelegation", "", &["0"]),
    ("service", "PGSERVICE", &[]),
    ("replication", "", &["false", "off", "no", "0"]),
    ("requiressl", "PGREQUIRESSL", &["0"]),
    ("sslnegotiation", "PGSSLNEGOTIATION", &["postgres"]),
    ("sslcompression", "PGSSLCOMPRESSION", &["0"]),
    ("sslcertmode", "PGSSLCERTMODE", &["allow"]),
    ("sslpassword", "", &[]),
    ("sslcrl", "PGSSLCRL", &[]),
    ("sslcrldir", "PGSSLCRLDIR", &[]),
    ("sslsni", "PGSSLSNI", &["1"]),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION", &["TLSv1", "TLSv1.1", "TLSv1.2"]),
    ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION", &["TLSv1.3"]),
    ("min_protocol_version", "PGMINPROTOCOLVERSION", &["3.0"]),
    ("max_protocol_version", "PGMAXPROTOCOLVERSION", &["3.0", "3.2", "latest"]),
];

/// Errors are messages that quote no password.
pub(super) struct Parameters(BTreeMap<String, String>);

impl Parameters {
    /// As in libpq, the query overrides the rest of `url`, and `url` overrides the variables.
    pub fn parse(url: &str, get_variable: impl Fn(&str) -> Option<String>) -> Result<Self, String> {
        let mut parameters = Self(split_url(url)?);
        let variables =
            APPLIED.into_iter().chain(FIXED.map(|(name, variable, _)| (name, variable)));
        let is_known = |name: &str| variables.clone().any(|(known, _)| known == name);
        if let Some(name) = parameters.0.keys().find(|name| !is_known(name)) {
            return Err(format!("the parameter {name} is not supported"));
        }
        for (name, variable) in variables.filter(|(_, variable)| !variable.is_empty()) {
            if let Some(value) = get_variable(variable) {
                parameters.0.entry(name.into()).or_insert(value);
            }
        }
        for (name, variable, supported) in FIXED {
            if let Some(value) = parameters.get(name)
                && !supported.iter().any(|item| item.eq_ignore_ascii_case(value))
            {
                let source =
                    if variable.is_empty() { name.into() } else { format!("{name} ({variable})") };
                return Err(match supported {
                    [] => format!("{source} is not supported"),
                    _ => format!("{source} is {value:?}; expected {}", supported.join(" or ")),
                });
            }
        }
        Ok(parameters)
    }

    /// An empty value means the default.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str).filter(|value| !value.is_empty())
    }

    pub fn get_list(&self, name: &str) -> Vec<&str> {
        self.get(name).map_or_else(Vec::new, |value| value.split(',').collect())
    }

    pub fn get_number<T: FromStr>(&self, name: &str) -> Result<Option<T>, String> {
        self.get(name).map(|text| parse_number(name, text)).transpose()
    }
}

pub(super) fn parse_number<T: FromStr>(name: &str, text: &str) -> Result<T, String> {
    // The text is not quoted, because a password with a reserved character can end up in the port.
    text.trim().parse().map_err(|_| format!("{name} is not a valid number"))
}

/// `postgres://[user[:password]@][host][:port][,...][/dbname][?name=value[&...]]`
fn split_url(url: &str) -> Result<BTreeMap<String, String>, String> {
    let rest = (url.strip_prefix("postgres://").or_else(|| url.strip_prefix("postgresql://")))
        .ok_or("it must start with postgres:// or postgresql://")?;
    let is_in_query =
        |before: &str| before.split_once('?').is_some_and(|item| item.1.contains('='));
    let (credentials, rest) =
        rest.split_once('@').filter(|(before, _)| !is_in_query(before)).unwrap_or(("", rest));
    let (user, password) = credentials.split_once(':').unwrap_or((credentials, ""));
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (servers, database) = rest.split_once('/').unwrap_or((rest, ""));
    let (hosts, ports): (Vec<_>, Vec<_>) = (servers.split(','))
        .map(|server| match server.strip_prefix('[').and_then(|rest| rest.split_once(']')) {
            Some((address, rest)) => (address, rest.strip_prefix(':').unwrap_or(rest)),
            None => server.split_once(':').unwrap_or((server, "")),
        })
        .unzip();
    let (hosts, ports) = (hosts.join(","), ports.join(","));
    let mut pairs = vec![
        ("user", user),
        ("password", password),
        ("host", &hosts),
        ("port", &ports),
        ("dbname", database),
    ];
    pairs.retain(|(_, value)| !value.is_empty());
    for parameter in query.split('&').filter(|parameter| !parameter.is_empty()) {
        pairs.push(match parameter {
            "ssl=true" => ("sslmode", "require"),
            _ => parameter.split_once('=').ok_or("a parameter has no value: use NAME=VALUE")?,
        });
    }
    let decode = |text| {
        let decoded = percent_decode_str(text).decode_utf8();
        decoded.map(String::from).map_err(|_| "a percent-encoded part is not UTF-8".to_owned())
    };
    pairs.into_iter().map(|(name, value)| Ok((decode(name)?, decode(value)?))).collect()
}
