//! Several mutations as one write.

use muster_device::{Request, Response};
use muster_plan::TransactionCall;

use crate::client::require_object;
use crate::dispatch::Reply;
use crate::typed::Mutation;
use crate::{Client, Error, MutationId};

/// The calls for [`Client::run_transaction`], in order.
#[derive(Clone, Debug, Default)]
pub struct Transaction {
    calls: Vec<(String, serde_json::Value)>,
}

impl Transaction {
    pub fn new() -> Self {
        Self::default()
    }

    /// `arguments` is a JSON object, as for [`Client::mutate`].
    pub fn mutate(&mut self, name: &str, arguments: serde_json::Value) -> &mut Self {
        self.calls.push((name.to_owned(), arguments));
        self
    }

    /// [`Self::mutate`] with a generated mutation.
    pub fn run_mutation<M: Mutation>(&mut self, mutation: &M) -> &mut Self {
        self.mutate(M::NAME, serde_json::json!(mutation))
    }
}

impl Client {
    /// Like [`Self::mutate`], for one write that is shown, applied and rejected as a whole. Its name is
    /// [`crate::TRANSACTION_NAME`], and [`TransactionCall::parse_arguments`] gives the calls of its report.
    pub async fn run_transaction(&self, transaction: &Transaction) -> Result<MutationId, Error> {
        let calls = transaction.calls.iter().cloned().map(|(mutation, arguments)| {
            Ok(TransactionCall { args: require_object(&mutation, arguments)?, mutation })
        });
        let request = Request::from_transaction(&calls.collect::<Result<Vec<_>, Error>>()?);
        match self.send_request(request).await? {
            Reply::Response(Response::Saved(mutation_id)) => Ok(mutation_id),
            _ => unreachable!("responses are in the order of the requests"),
        }
    }
}
