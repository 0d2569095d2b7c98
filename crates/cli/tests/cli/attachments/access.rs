//! Who may download a file or name its hash, whatever messages the device sends.

use muster_plan::{Catalog, Value, bind_parameters, encode_row};
use muster_protocol::*;

use super::*;

pub fn open_connection(deployment: &Deployment, technician_id: u64) -> RawConnection {
    let hello = create_hello(&deployment.create_token(technician_id, json!({})), Vec::new());
    RawConnection::open(
        &deployment.nodes[0],
        Hello { catalog: CatalogRequest::Newest(None), ..hello },
    )
}

fn load_catalog(deployment: &Deployment) -> Catalog {
    let json =
        deployment.run_sql("SELECT content FROM muster.catalogs ORDER BY deployment DESC LIMIT 1");
    Catalog::from_json(json.as_bytes()).unwrap()
}

fn send_request(connection: &mut RawConnection, request: AttachmentRequest) -> AttachmentReply {
    connection.send_message(ClientMessage::Attachment(request));
    connection.receive(|message| match message {
        ServerMessage::Attachment(reply) => Some(reply.clone()),
        _ => None,
    })
}

fn create_outline(file: &TestFile) -> Outline {
    let digests =
        (0..).zip(file.content.chunks(CHUNK_SIZE)).map(|(index, bytes)| hash_chunk(index, bytes));
    Outline { hash: file.hash, size: file.content.len() as u64, digests: digests.collect() }
}

pub fn upload_first_chunk(connection: &mut RawConnection, file: &TestFile) {
    let (hash, bytes) = (file.hash, file.content[..CHUNK_SIZE].to_vec().into());
    let reply = send_request(connection, AttachmentRequest::Offer(create_outline(file)));
    assert_eq!(reply, AttachmentReply::Resume { hash, next_index: 0 });
    let reply = send_request(connection, AttachmentRequest::Upload { hash, index: 0, bytes });
    assert_eq!(reply, AttachmentReply::Saved { hash });
}

fn create_reference(catalog: &Catalog, query: &str) -> QueryReference {
    QueryReference {
        definition: catalog.find_query(query).unwrap().id,
        arguments: Default::default(),
    }
}

/// Each call has its own connection, so no earlier grant counts.
fn is_download_allowed(
    cluster: &Cluster,
    technician_id: u64,
    query: &str,
    file: &TestFile,
) -> bool {
    let queries = vec![create_reference(&load_catalog(cluster), query)];
    let request = AttachmentRequest::Download { hash: file.hash, index: 0, queries };
    let mut is_allowed = false;
    wait_until("the node has checked the access", || {
        match send_request(&mut open_connection(cluster, technician_id), request.clone()) {
            AttachmentReply::Chunk { bytes, .. } if bytes == file.content => is_allowed = true,
            AttachmentReply::DownloadFailed { failure: DownloadFailure::Denied, .. } => {}
            // The table can be locked after DDL.
            AttachmentReply::DownloadFailed { failure: DownloadFailure::Retry(_), .. } => {
                return false;
            }
            reply => panic!("unexpected {reply:?}"),
        }
        true
    });
    is_allowed
}

/// Depot 3 has both files.
fn start_with_two_photos() -> (Cluster, [TestFile; 2]) {
    let cluster = start_cluster(1);
    let files = [1, 2].map(|seed| TestFile::create(&cluster, seed, 2000));
    let mut author = start_device(cluster.get_device_options(1));
    (1..).zip(&files).for_each(|(id, file)| _ = author.add_photo(id, file, "Private"));
    author.wait_for_uploads();
    author.wait_for_verdicts();
    (cluster, files)
}

#[test]
fn a_download_needs_a_query_that_returns_the_hash_from_a_declared_column() {
    let (cluster, [first, second]) = start_with_two_photos();
    assert!(is_download_allowed(&cluster, 2, PHOTOS, &second));
    assert!(is_download_allowed(&cluster, 2, "first_photo", &first));
    assert!(!is_download_allowed(&cluster, 2, "first_photo", &second), "it is beyond the LIMIT");
    assert!(!is_download_allowed(&cluster, 2, "captions", &first), "the query omits the column");

    cluster.run_sql(&format!("INSERT INTO photos VALUES (3, 4, NULL, '{}')", first.hash));
    for query in [PHOTOS, "captions"] {
        assert!(
            !is_download_allowed(&cluster, 3, query, &first),
            "another tenant has the hash only as a caption"
        );
    }
    let mut outsider = start_device(cluster.get_device_options(3));
    outsider.request(json!({"op": "download_attachment", "hash": first.hash}));
    outsider.wait_for_state(&first, "denied");
    assert_eq!(outsider.read_file(&first), Err("attachment_denied".into()));

    cluster.run_sql("UPDATE photos SET depot_id = 4 WHERE id = 2");
    assert!(!is_download_allowed(&cluster, 2, PHOTOS, &second));
    assert!(is_download_allowed(&cluster, 3, PHOTOS, &second));
    cluster.run_sql("ALTER TABLE photos ENABLE ROW LEVEL SECURITY");
    assert!(
        !is_download_allowed(&cluster, 3, PHOTOS, &second),
        "the query ignores the new policies"
    );
}

#[test]
fn a_write_names_a_hash_only_with_the_bytes_or_the_right_to_read_them() {
    let (cluster, [first, second]) = start_with_two_photos();
    let catalog = load_catalog(&cluster);
    let create_write = |id: i64, text: String| {
        let plan = catalog.find_mutation("add_photo").unwrap();
        let arguments = vec![Value::Int(id), Value::Text(text.into()), Value::Null];
        let parameters = bind_parameters(
            &plan.parameters,
            arguments,
            json!({"depot_id": 4}).as_object().unwrap(),
        );
        PushedMutation::Run {
            definition: plan.id,
            parameters: encode_row(&parameters.unwrap()).into(),
        }
    };
    let mut outsider = open_connection(&cluster, 3);
    outsider.send_message(ClientMessage::Attachment(AttachmentRequest::Prove(vec![
        AttachmentProof::Query(first.hash, create_reference(&catalog, PHOTOS)),
        AttachmentProof::Content(Preimage::Children([first.hash.0; 2])),
        AttachmentProof::Content(Preimage::from_content(&second.content)),
    ])));
    let texts = [first.hash.to_string(), format!("{} ", first.hash), second.hash.to_string()];
    outsider.push(1, (11..).zip(texts).map(|(id, text)| create_write(id, text)).collect());
    assert_eq!(cluster.run_sql("SELECT id FROM photos WHERE depot_id = 4"), "13");
    let codes = cluster.run_sql("SELECT code FROM muster.rejections ORDER BY sequence");
    assert_eq!(codes, "attachment_denied\ninvalid_arguments");

    // A colleague needs no download, and no open query at the time of the push.
    let mut colleague = start_device(cluster.get_device_options(2));
    colleague.set_online(false);
    colleague.mutate("add_photo", json!({"id": 4, "hash": first.hash, "caption": "Copy"}));
    colleague.unsubscribe(PHOTOS);
    colleague.restart(true);
    colleague.wait_for_verdicts();
    assert_eq!(cluster.run_sql("SELECT hash FROM photos WHERE id = 4"), first.hash.to_string());
    let arguments = json!({"id": 5, "hash": second.hash, "caption": null});
    let response =
        colleague.try_request(json!({"op": "mutate", "mutation": "add_photo", "args": arguments}));
    assert_eq!(response["error"]["code"], "attachment_denied");
}

#[test]
fn an_upload_cannot_put_other_bytes_under_a_hash() {
    let cluster = start_cluster(1);
    let file = TestFile::create(&cluster, 1, 2 * CHUNK_SIZE);
    let mut connection = open_connection(&cluster, 3);
    let mut expect_refusal = |request| {
        let outline = create_outline(&file);
        send_request(&mut connection, AttachmentRequest::Offer(outline));
        let reply = send_request(&mut connection, request);
        assert!(matches!(reply, AttachmentReply::UploadFailed { .. }), "{reply:?}");
    };
    let hash = file.hash;
    expect_refusal(AttachmentRequest::Offer(Outline {
        digests: vec![[1; 32]; 2],
        ..create_outline(&file)
    }));
    expect_refusal(AttachmentRequest::Offer(Outline { size: u64::MAX, ..create_outline(&file) }));
    expect_refusal(AttachmentRequest::Upload { hash, index: 0, bytes: vec![0; CHUNK_SIZE].into() });
    expect_refusal(AttachmentRequest::Upload { hash, index: u32::MAX, bytes: Default::default() });
    // The last chunk is right, but the first is missing.
    expect_refusal(AttachmentRequest::Upload {
        hash,
        index: 1,
        bytes: file.content[CHUNK_SIZE..].to_vec().into(),
    });

    let mut author = start_device(cluster.get_device_options(1));
    author.add_photo(1, &file, "Genuine");
    author.wait_for_uploads();
    assert!(file.is_in_database(&cluster));
}

#[test]
fn a_deployment_refuses_a_computed_hash_and_a_column_that_cannot_hold_one() {
    let cluster = start_cluster(0);
    let try_deployment = |assignment: &str, declaration: &str| {
        let mutation = format!(
            "{MUTATIONS_SQL}\n-- name: change_photo\nUPDATE photos SET hash = {assignment} WHERE id = :id AND depot_id = :auth_depot_id;"
        );
        let directory = cluster.write_application(QUERIES_SQL, &mutation);
        std::fs::write(directory.join("access.conf"), declaration).unwrap();
        cluster.try_command(&["check", directory.to_str().unwrap()])
    };
    let read_output = |output: std::process::Output| {
        assert!(!output.status.success());
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    for assignment in [
        "caption",
        "CAST(:first AS text) || CAST(:rest AS text)",
        "(SELECT lower(CAST(:hash AS text)))",
    ] {
        let output = read_output(try_deployment(assignment, "attachments: photos.hash"));
        assert_contains(
            &output,
            "the attachment column public.photos.hash gets a value that is no argument",
        );
    }
    for assignment in ["NULL", "coalesce(:hash, hash)"] {
        expect_success(try_deployment(assignment, "attachments: photos.hash"));
    }
    assert_contains(
        &read_output(try_deployment("NULL", "attachments: photos.id")),
        "cannot hold an attachment hash",
    );
}
