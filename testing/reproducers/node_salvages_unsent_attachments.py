"""AT3: in Node.js, whose store is that of a browser, one damaged sector of `store-attachments` costs no unsent file whose bytes are intact.

The first sector of the schema and of each table's root page is damaged in turn, in a plain and in an encrypted store. The last two
openings find a salvage that a crash has interrupted, after and before its commit, and change the key. Control: nothing is damaged.
"""

from clients_finds_support import run_node_program, start_application
from harness import require_promise, run_reproducer

PROGRAM = """
const [PAGE_SIZE, PAGE_INDEXES, FILE_SIZES] = [16384, [0, 2, 5, 7], [600_000, 10_000, 10_000, 500]];
const createKey = (byte) => (byte ? new Uint8Array(32).fill(byte) : undefined);
const zeroSector = (path, offset) => fs.writeFileSync(path, fs.readFileSync(path).fill(0, offset, offset + 4096));
const faults = Object.fromEntries(PAGE_INDEXES.map((index) => [`page ${index}`, (path) => zeroSector(path, index * PAGE_SIZE)]));
faults['committed salvage'] = (path, salvagePath) => {
    fs.writeFileSync(salvagePath, Buffer.concat([fs.readFileSync(path), Buffer.from('This file replaces its Muster database')]));
    fs.writeFileSync(path, fs.readFileSync(path).fill(1, PAGE_SIZE));
};
faults['uncommitted salvage'] = (path, salvagePath) => fs.writeFileSync(salvagePath, fs.readFileSync(path).subarray(0, 3 * PAGE_SIZE));

const problems = [];
let photoId = 0;
for (const keyByte of [0, 1]) {
    for (const [fault, causeFault] of Object.entries(faults)) {
        const options = createOptions(`${keyByte} ${fault}`, { encryptionKey: createKey(keyByte) });
        let client = await Client.open({ ...options, isOnline: false });
        const contents = FILE_SIZES.map((size) => Buffer.from(Uint8Array.from({ length: size }, () => Math.random() * 256)));
        for (const content of contents) {
            await client.mutate(defineMutation('add_photo'), { id: photoId++, hash: await client.addAttachment(content) });
        }
        await client.close();
        const [path, salvagePath] = ['attachments', 'salvage'].map((name) => `${options.directory}/store-${name}`);
        if (input.hasTrigger) causeFault(path, salvagePath);
        const newKeys = fault.endsWith('salvage') ? { previousEncryptionKey: options.encryptionKey, encryptionKey: createKey(2) } : {};
        client = await Client.open({ ...options, ...newKeys });
        const outcome = await Promise.race([getOutcome(client.waitForSync()), sleep(30_000)]);
        await client.close();
        const stored = Buffer.concat(fs.readdirSync(options.directory).filter((name) => name.startsWith('store')).map((name) => fs.readFileSync(`${options.directory}/${name}`)));
        if (outcome !== 'ok') return { problems: [`${options.directory} is not synced: ${outcome}`], photoCount: photoId };
        if (keyByte && contents.some((content) => stored.includes(content.subarray(0, 64)))) problems.push(`${fault} leaves plaintext`);
        if (fs.statSync(salvagePath, { throwIfNoEntry: false })?.size) problems.push(`${fault} leaves a copy`);
    }
}
return { problems, photoCount: photoId };
"""


def check(cluster, has_trigger):
    start_application(cluster)
    result = run_node_program(cluster, PROGRAM, hasTrigger=has_trigger)
    stored_count = int(cluster.run_sql("SELECT count(muster.read_attachment(hash)) FROM photos"))
    require_promise(stored_count == result["photoCount"], f"the server has {stored_count} of {result['photoCount']} files: {result['problems']}")
    require_promise(not result["problems"], "; ".join(result["problems"]))


run_reproducer(check)
