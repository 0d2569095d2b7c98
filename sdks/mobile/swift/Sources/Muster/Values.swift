import Foundation
import MusterCore

public typealias CoreValue = MusterCore.CoreValue

/// The Swift type of an argument or a column.
public protocol ColumnValue: Hashable, Sendable {
    /// It is `nil` for a value that this type cannot hold.
    init?(coreValue: CoreValue)
    var coreValue: CoreValue { get }
}

/// A column's value. SQL NULL is `.known(nil)`.
public enum Cell<Value: ColumnValue>: Hashable, Sendable {
    case known(Value)
    /// A pending write set it to something that only the database can compute, or the row is from a version of the
    /// query that has no column of this name and type, or `Value` cannot hold it.
    case unknown

    public var value: Value? {
        if case .known(let value) = self { value } else { nil }
    }
}

/// A value of a PostgreSQL enumerated type. It can have a label that was added after the code was generated.
public protocol Labeled: ColumnValue {
    init(label: String)
    var label: String { get }
}

extension Labeled {
    public init?(coreValue: CoreValue) {
        guard let label = String(coreValue: coreValue) else { return nil }
        self.init(label: label)
    }

    public var coreValue: CoreValue { label.coreValue }
}

/// A `json` or `jsonb` value, with all digits of its numbers. The text `null` is a document, and not SQL NULL.
public struct JSONDocument: ColumnValue {
    public let text: String

    public init(_ text: String) { self.text = text }

    public init?(coreValue: CoreValue) {
        guard case .document(let text) = coreValue else { return nil }
        self.text = text
    }

    public var coreValue: CoreValue { .document(json: text) }
}

extension Optional: ColumnValue where Wrapped: ColumnValue {
    public init?(coreValue: CoreValue) {
        let value = Wrapped(coreValue: coreValue)
        guard value != nil || coreValue == .sqlNull else { return nil }
        self = value
    }

    public var coreValue: CoreValue { self?.coreValue ?? .sqlNull }
}

extension Array: ColumnValue where Element: ColumnValue {
    public init?(coreValue: CoreValue) {
        guard case .elements(let values) = coreValue else { return nil }
        self = values.compactMap(Element.init(coreValue:))
        guard count == values.count else { return nil }
    }

    public var coreValue: CoreValue { .elements(values: map(\.coreValue)) }
}

extension Bool: ColumnValue {
    public init?(coreValue: CoreValue) {
        guard case .logical(let value) = coreValue else { return nil }
        self = value
    }

    public var coreValue: CoreValue { .logical(value: self) }
}

extension Int: ColumnValue {
    public init?(coreValue: CoreValue) {
        guard case .integer(let value) = coreValue else { return nil }
        self.init(exactly: value)
    }

    public var coreValue: CoreValue { .integer(value: Int64(self)) }
}

extension Double: ColumnValue {
    public init?(coreValue: CoreValue) {
        guard case .real(let value) = coreValue else { return nil }
        self = value
    }

    public var coreValue: CoreValue { .real(value: self) }
}

extension String: ColumnValue {
    public init?(coreValue: CoreValue) {
        guard case .text(let value) = coreValue else { return nil }
        self = value
    }

    public var coreValue: CoreValue { .text(value: self) }
}

extension UUID: ColumnValue {
    public init?(coreValue: CoreValue) {
        guard let text = String(coreValue: coreValue) else { return nil }
        self.init(uuidString: text)
    }

    public var coreValue: CoreValue { uuidString.lowercased().coreValue }
}

extension Decimal: ColumnValue {
    /// `Decimal(string:)` rounds to about 38 digits without an error.
    public init?(coreValue: CoreValue) {
        guard let text = String(coreValue: coreValue), let value = text == "NaN" ? .nan : Decimal(string: text) else { return nil }
        let shortestText = text.contains(".") ? text.replacingOccurrences(of: #"\.?0*$"#, with: "", options: .regularExpression) : text
        guard value.description == shortestText else { return nil }
        self = value
    }

    public var coreValue: CoreValue { description.coreValue }
}

extension Data: ColumnValue {
    public init?(coreValue: CoreValue) {
        guard let text = String(coreValue: coreValue), let bytes = parseBytes(text: text) else { return nil }
        self = bytes
    }

    public var coreValue: CoreValue { formatBytes(bytes: self) }
}

/// The seconds from PostgreSQL's epoch, 2000, to Foundation's.
private let epochOffset: Int64 = 366 * 86400

extension Date: ColumnValue {
    /// The infinities are `distantPast` and `distantFuture`.
    public init?(coreValue: CoreValue) {
        guard let text = String(coreValue: coreValue), let microseconds = parseTimestamp(text: text) else { return nil }
        switch microseconds {
        case .min: self = .distantPast
        case .max: self = .distantFuture
        default: self.init(timeIntervalSinceReferenceDate: Double(microseconds - epochOffset * 1_000_000) / 1e6)
        }
    }

    /// The device refuses a date beyond PostgreSQL's range.
    public var coreValue: CoreValue {
        if self == .distantPast || self == .distantFuture { return formatTimestamp(microseconds: self == .distantPast ? .min : .max) }
        let microseconds = (timeIntervalSinceReferenceDate * 1e6).rounded() + Double(epochOffset * 1_000_000)
        return Int64(exactly: microseconds).map(formatTimestamp) ?? timeIntervalSinceReferenceDate.coreValue
    }
}
