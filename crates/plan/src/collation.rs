//! Text order and letter case under a collation.

use std::cell::RefCell;
use std::cmp::Ordering;

use icu_collator::{Collator, CollatorBorrowed};
use icu_locale_core::Locale;

use crate::{Collation, EvaluationError, Function, Name};

thread_local! {
    /// One collator per locale that this thread has used. Locales come only from catalogs.
    static COLLATORS: RefCell<Vec<(Name, CollatorBorrowed<'static>)>> = const { RefCell::new(Vec::new()) };
}

/// `None` if the locale has a setting that the collator would ignore.
fn create_collator(locale: &str) -> Option<CollatorBorrowed<'static>> {
    let locale =
        Locale::try_from_str(&if locale.is_empty() { "und" } else { locale }.replace('_', "-"))
            .ok()?;
    let is_supported = locale.id.variants.is_empty()
        && locale.extensions.unicode.keywords.iter().all(|(key, value)| match key.as_str() {
            "co" => !value.to_string().starts_with("search"),
            // The collator always normalizes. An empty value is `true`.
            "kk" => value.to_string().is_empty(),
            key => key == "kf" || key == "kn",
        });
    is_supported.then(|| Collator::try_new((&locale).into(), Default::default()).ok())?
}

fn use_collator<T>(
    locale: &Name,
    operation: impl FnOnce(&CollatorBorrowed<'static>) -> T,
) -> Result<T, EvaluationError> {
    COLLATORS.with_borrow_mut(|collators| {
        if let Some((_, collator)) = collators.iter().find(|(cached, _)| cached == locale) {
            return Ok(operation(collator));
        }
        let collator = create_collator(locale)
            .ok_or_else(|| EvaluationError::UnsupportedLocale(locale.clone()))?;
        let result = operation(&collator);
        collators.push((locale.clone(), collator));
        Ok(result)
    })
}

impl Collation {
    /// Whether text can be ordered under this collation.
    pub fn is_supported(&self) -> bool {
        self.compare("", "").is_ok()
    }

    /// Strings that ICU considers equal are ordered by their bytes, as in PostgreSQL.
    pub(crate) fn compare(&self, left: &str, right: &str) -> Result<Ordering, EvaluationError> {
        let ordering = match self {
            Collation::C => Ordering::Equal,
            Collation::Icu { locale, .. } => {
                use_collator(locale, |collator| collator.compare(left, right))?
            }
        };
        Ok(ordering.then_with(|| left.cmp(right)))
    }

    /// Neither text nor an ICU sort key contains a zero byte, so zero ends each of them.
    pub(crate) fn write_sort_key(
        &self,
        text: &str,
        output: &mut Vec<u8>,
    ) -> Result<(), EvaluationError> {
        if let Collation::Icu { locale, .. } = self {
            let Ok(()) = use_collator(locale, |collator| collator.write_sort_key_to(text, output))?;
            output.push(0);
        }
        output.extend_from_slice(text.as_bytes());
        output.push(0);
        Ok(())
    }

    /// `"C"` changes only ASCII letters, and ICU applies Unicode's full case mappings.
    pub(crate) fn change_case(
        &self,
        text: &str,
        is_upper: bool,
    ) -> Result<String, EvaluationError> {
        match self {
            Collation::C if is_upper => Ok(text.to_ascii_uppercase()),
            Collation::C => Ok(text.to_ascii_lowercase()),
            Collation::Icu { locale, .. } if has_special_casing(locale) => {
                Err(EvaluationError::UnsupportedLocale(locale.clone()))
            }
            Collation::Icu { .. } if is_upper => Ok(text.to_uppercase()),
            Collation::Icu { .. } => Ok(text.to_lowercase()),
        }
    }
}

/// Whether ICU maps letter case for this locale differently from Unicode's default.
fn has_special_casing(locale: &str) -> bool {
    matches!(locale.split(['-', '_', '@']).next(), Some("az" | "el" | "hy" | "lt" | "tr"))
}

impl Function {
    /// Whether the evaluator equals PostgreSQL when the text arguments have this collation.
    pub fn supports_collation(self, collation: &Collation) -> bool {
        match self {
            Function::Lower | Function::Upper | Function::ILike => {
                collation.change_case("", false).is_ok()
            }
            Function::Greatest | Function::Least => collation.is_supported(),
            _ => true,
        }
    }
}
