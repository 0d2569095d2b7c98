//! PostgreSQL's analyzed form of a statement, from the text of a `pg_node_tree`.

/// Each level takes a few frames of the translation's stack.
const DEPTH_MAX: usize = 200;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Tree {
    Null,
    Token(String),
    List(Vec<Tree>),
    /// Its kind, such as `VAR`, and its fields.
    Node(String, Vec<(String, Tree)>),
}

impl Tree {
    /// Returns `None` if `text` is malformed or nested more deeply than [`DEPTH_MAX`].
    pub fn parse(text: &str) -> Option<Self> {
        parse_item(&mut split_tokens(text).into_iter().peekable(), 0)
    }

    /// Empty unless it is a node.
    pub fn get_kind(&self) -> &str {
        if let Self::Node(kind, _) = self { kind } else { "" }
    }

    pub fn iter_fields(&self) -> impl Iterator<Item = &(String, Tree)> {
        if let Self::Node(_, fields) = self { fields.iter() } else { [].iter() }
    }

    /// `Null` if it has no such field.
    pub fn get_field(&self, name: &str) -> &Tree {
        self.iter_fields().find(|field| field.0 == name).map_or(&Self::Null, |field| &field.1)
    }

    pub fn has_field(&self, name: &str) -> bool {
        *self.get_field(name) != Self::Null
    }

    pub fn get_items(&self) -> &[Tree] {
        if let Self::List(items) = self { items } else { &[] }
    }

    pub fn get_list(&self, name: &str) -> &[Tree] {
        self.get_field(name).get_items()
    }

    pub fn get_text(&self, name: &str) -> &str {
        if let Self::Token(text) = self.get_field(name) { text } else { "" }
    }

    pub fn get_number<T: std::str::FromStr>(&self, name: &str) -> Option<T> {
        self.get_text(name).parse().ok()
    }

    pub fn is_true(&self, name: &str) -> bool {
        self.get_text(name) == "true"
    }

    /// The value of a constant of the type `text`, which follows a header of four bytes.
    pub fn read_text_constant(&self) -> Option<String> {
        const TEXT_OID: &str = "25";
        let items = self
            .get_list("constvalue")
            .get(4..)
            .filter(|_| self.get_text("consttype") == TEXT_OID)?;
        let read_byte = |item: &Tree| match item {
            Self::Token(digits) => digits.parse::<i16>().ok().map(|byte| byte as u8),
            _ => None,
        };
        String::from_utf8(items.iter().map(read_byte).collect::<Option<_>>()?).ok()
    }

    /// Calls `visitor` on every node.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Tree)) {
        if let Self::Node(..) = self {
            visitor(self);
        }
        let children = self.iter_fields().map(|field| &field.1).chain(self.get_items());
        children.for_each(|child| child.visit(visitor));
    }
}

/// A token keeps its backslashes, so no name can equal a bracket.
fn split_tokens(text: &str) -> Vec<&str> {
    let (mut tokens, mut start, mut is_escaped) = (Vec::new(), 0, false);
    for (index, byte) in text.bytes().enumerate() {
        if !is_escaped && b" \n\t(){}".contains(&byte) {
            tokens.push(&text[start..index]);
            tokens.push(text[index..=index].trim());
            start = index + 1;
        }
        is_escaped = !is_escaped && byte == b'\\';
    }
    tokens.push(&text[start..]);
    tokens.retain(|token| !token.is_empty());
    tokens
}

type Tokens<'a> = std::iter::Peekable<std::vec::IntoIter<&'a str>>;

fn parse_item(tokens: &mut Tokens, depth: usize) -> Option<Tree> {
    Some(match tokens.next().filter(|_| depth < DEPTH_MAX)? {
        "<>" => Tree::Null,
        "(" => Tree::List(parse_items(tokens, ")", depth)?),
        "{" => {
            let (kind, mut fields) = (tokens.next()?, Vec::new());
            while tokens.next_if_eq(&"}").is_none() {
                let name = tokens.next()?.strip_prefix(':')?;
                let mut value = parse_item(tokens, depth + 1)?;
                // The bytes of a constant follow their count.
                if tokens.next_if_eq(&"[").is_some() {
                    value = Tree::List(parse_items(tokens, "]", depth)?);
                }
                fields.push((name.into(), value));
            }
            Tree::Node(kind.into(), fields)
        }
        token => Tree::Token(token.into()),
    })
}

fn parse_items(tokens: &mut Tokens, end: &str, depth: usize) -> Option<Vec<Tree>> {
    let mut items = Vec::new();
    while tokens.next_if_eq(&end).is_none() {
        items.push(parse_item(tokens, depth + 1)?);
    }
    Some(items)
}
