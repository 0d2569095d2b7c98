// The compiler must report an error on exactly the lines that end in "invalid".

import muster.generated.Mutations
import muster.generated.Queries

fun useValidCall() = Mutations.CreateItem(id = 1, title = "a")
fun useWrongQuery() = Queries.Itemz() // invalid
fun useWrongArgumentName() = Mutations.CreateItem(id = 1, titel = "a") // invalid
fun useWrongArgumentType() = Mutations.CreateItem(id = "1", title = "a") // invalid
fun omitArgument() = Mutations.CreateItem(id = 1) // invalid
fun passNull() = Mutations.CreateItem(id = 1, title = null) // invalid
fun useWrongColumn(row: Queries.Items_Row) = row.titel // invalid
fun passTextAsHash() = Mutations.AddPhoto(id = 1, hash = "photo.jpg") // invalid
